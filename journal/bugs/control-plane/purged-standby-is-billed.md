# A purged database was billed again after a restore of etcd

**Found by** the independent test of the operator's tools. Its usage grew from 5 to 195 unit-seconds in 25 s.

**Cause.** The snapshot's record started the database's standby again. The writer waits for its volume and is not billed, but a replica counts from its start.

**Fix.** A leader sends no replica's assignment for a record that it has not audited. A replica that runs already is kept. [Writers](../access/unaudited-record-is-published.md) had the same bug.

**Cost.** After a change of leader, a replica that is not running waits until enough of its database's storage nodes have answered.

**Test.** `test_a_restore_of_etcd_starts_no_replica_of_a_purged_database`.
