# A drop guessed between databases of one name

**Found by** the independent test of the control plane.

**Symptoms.** (1) After a change of leader, `db drop --purge` of an interrupted clone purged a dropped database of that name. (2) `db undrop` took the name
of a running clone, and the clone's cancellation then purged it. (3) A half-created database stayed for good once one of its nodes was lost, and
blocked drains. (4) From reading the code: a second drop of a name overwrote the first one's saved URL, and `node remove` raced with `db create`.

**Cause.** Commands looked a name up in the leader's memory, and fell back to another database. The audit of an unfinished creation needed all six nodes.

**Fix.** `Fleet::FindDatabaseToDrop` uses stored records, and fails if several fit; `NAME.ID` chooses. Finding the stored `creating` record was not
enough: the controller deletes a failed clone by itself, so the operator's cancellation can arrive just too late. A purge therefore leaves a
tombstone, and a dropped database is not purged by name if a namesake was purged after its drop. Four answers now prove that a creation was never used,
since a volume that can be opened has its promise on three. `StateStore` checks node removals against writes in flight. Dropped URLs are saved by id.

The id is part of the name, not a parameter, because an older controller would ignore a parameter and purge another database.

**Cost.** Some purges need `NAME.ID`. A tombstone is one small etcd key for 7 days; the cost to a leader's start was not measured.

**Test.** `tests/integration/control_plane/test_database_identity.py`. The race with `node remove` has no test.
