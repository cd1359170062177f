# Neighbors kept what a schedule needed

Found by the independent test of the fleet, and that of resizing.

- **Symptom.** A busy neighbor at its minimum kept 107 MiB of cache, so a sale got 7 of 12 units. Another stayed at 5 of 7, because the agent asked only a neighbor whose cursors kept it from shrinking. An idle standby held 15 of 16 units beside an empty host.
- **Cause.** Only idle computes returned memory at their minimum. The plan of shrinks assumed that each would happen. The rebalancer skipped replicas.
- **Fix.** A shrink request can name a grant, to which a busy compute cuts its caches. After 3 s the others make up for a database that has not shrunk. The rebalancer replaces a replica on another host.
- **Cost.** One appended field in the shrink request, which older computes ignore. A replaced standby starts cold.
- **Test.** `tests/integration/control_plane/test_schedule_reservations.py`, and two cases of `HostBudgetTest`.
