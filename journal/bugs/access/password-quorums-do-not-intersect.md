# A restore of etcd brought back a replaced password, through nodes that had missed the change

**Found by** the independent test of the operator's tools. The second case was found by reading, while fixing the first.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `db password` reached three storage nodes, and after a restore the leader reached the other three. The previous password returned for good. | Three nodes stored a password, and three confirmed a record. | It needs four. |
| One node answered with a record that was newer than the snapshot's, but older than that of the other five. It was published, so a database that had been dropped and undropped stopped serving. The same attempt with a replaced password failed: the password stayed refused. | Any newer record of a known database was adopted, and an adoption publishes. | An adoption needs three used copies, or an answer from every member. |

**Cost.** `db password` is refused with three nodes down, when no commit is possible either.

**Tests.** `test_a_password_is_not_replaced_without_the_storage_nodes[3]`, `test_one_lagging_copy_does_not_undo_an_undrop`.
