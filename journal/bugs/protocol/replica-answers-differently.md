# A replica, or an upgraded session, answered differently from the writer

Found by the independent tests of replicas and of upgrades, and by the review of the manual.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An enum literal kept its value under another search path. | A statement's image lacked the path that it was prepared under. | The image has it. |
| A `timestamptz` literal was read twice after DDL. | The replica read it again, and its change of the session was dropped. | The writer runs that execution. |
| `current_database()` was stale after a rename. | A replica has the name from its agent. | Whatever uses the name runs on the writer. |
| `tusker_status` and three other views did not exist. | Only the writer registered them. | A replica registers them without rows. |
| A read passed `LOCK TABLE` and migrations. | A replica knew no locks. | Each snapshot lists which of the 256 lock partitions have a strong lock, and the writer runs those tables' reads. |
| A read took twice its `statement_timeout`. | The writer repeated every failed read. | The client gets the replica's 57014. |
| An upgrade read a prepared statement's literals again. | The hash that detects DDL covers encoded descriptors, which had gained fields. | The image has the number of those fields. If it differs, the values are kept and the hash is replaced. |

- **Cost.** An export scans 256 counters. DDL or another search path between a statement's last execution and an upgrade does not make it read its literals again.
- **Fixed later.** [Cancels, activity and timeouts](replica-read-is-invisible.md).
- **Tests.** Four in `tests/fault/test_replica_reads.py`, and `test_prepared_literal_keeps_its_value_through_an_upgrade`.
