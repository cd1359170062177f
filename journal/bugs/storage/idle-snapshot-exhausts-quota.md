# One idle transaction exhausted the quota, and the error said to delete rows

**Symptom.** A database of 64 KiB exceeded its 16 MiB after about 230 updates of 1,000 rows. Nothing pointed to the transaction that retained their undo.

**Fix.** Error 53100, `db status` and the metrics give the used bytes, the undo and the oldest transaction. The hint depends on that transaction's age, not on the size of the undo,
since it also retains truncated tables, which have none. The measurement visits every session, so errors share one for 100 ms, and the agent's health probe does not request it.

| Rejected | Why |
| --- | --- |
| Not counting undo | One tenant could fill the storage nodes. |
| Ending the transaction at the quota | It may be a backup. The owner can choose that with `idle_in_transaction_session_timeout`. |

**Limit.** Snapshots do not record their session. The oldest transaction may be one at `READ COMMITTED` that holds none; after it has ended, the error names the next. `backend_xmin` is still null.

**Test.** `test_the_quota_error_and_status_name_an_old_transaction`.
