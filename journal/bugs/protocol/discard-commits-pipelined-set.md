# `DISCARD ALL` or `VACUUM` behind a pipelined `SET` did not get 25001

Found by the independent test of sessions.

- **Symptom.** The statement ran, and `DISCARD ALL` or `CREATE INDEX CONCURRENTLY` committed the `SET` before it. PostgreSQL refuses all three.
- **Cause.** The check asked whether an earlier statement had used the database.
- **Fix.** It counts the Execute messages since the last end of a transaction. `LOCK TABLE`, `DECLARE` and `SET LOCAL` keep the earlier check, because PostgreSQL 15 does not take a pipeline for a block there.
- **Test.** `statements_that_must_begin_a_pipeline` in `test_protocol.py`.
