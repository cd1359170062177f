# A new leader accepted a schedule above the memory budget

Found by the independent test of the fleet.

- **Symptom.** A command that waited through a change of leader reserved 1,296 MiB of a budget of 200.
- **Cause.** The budget came only with heartbeats, and an unknown one counted as unlimited.
- **Fix.** An agent registers its memory budget, and etcd stores it beside the units.
- **Cost.** One appended field in the registration and in a node's record. An agent of 0.2.0 or older keeps the old behavior.
- **Test.** `tests/integration/control_plane/test_schedule_reservations.py`.
