# `backend_xmin` was null, and 53100 could name the wrong transaction

Found by the review of the manual against its promises.

- **Symptom.** The error named the transaction that began first, even an idle one at `READ COMMITTED` that retains nothing.
- **Cause.** A snapshot did not record its session.
- **Fix.** It does, with the next transaction id. `pg_stat_activity` shows that and `backend_xid`, and the error names the session with the lowest of either.
- **Cost.** Taking a snapshot reads one more shared word. Not measured.
- **Test.** `tests/sql/test_snapshot_holders.py`.
