# A lost database that a snapshot of etcd lacked blocked the recovery of others

**Found by** the independent test of the operator's tools.

**How it showed.** A database was created after the snapshot, and then lost four nodes. It was not listed, and could be neither purged nor restored in place. `db recover` of another database was refused, and every unknown name got HTTP 503.

**Causes.** Its agent retained it until a record was adopted, and two copies were never adopted, since they could be left from a purge. While any database was retained, no record counted as current.

**Fix.** A running compute shows that the database was not purged, so one copy then supplies its record. That record is stored without being published, and stays unconfirmed. Until the agents have had time to register, no command takes its name. Three copies confirm a record unless that same database is retained.

**What remains.** If all six nodes are lost, nothing supplies a record, and unknown names get 503 until that compute is stopped. `db restore --to` works.
`test_a_database_without_a_record_or_a_copy_does_not_hide_other_names` shows it.

**An option that was dropped,** by reading. The agent could report the names of its databases, and other names would get 404. But the leader cannot tell lost nodes from cut-off ones,
and those may also hold a database that was dropped since the snapshot, or whose host is down. Its name would get a wrong 404 instead of a needless 503.

**Cost.** None.

**Test.** `test_a_lost_database_that_a_snapshot_lacks_can_be_restored_and_blocks_no_other`.
