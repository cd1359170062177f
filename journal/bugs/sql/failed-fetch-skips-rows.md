# After a canceled `FETCH`, the next one skipped rows

Found by the independent test of the SQL engine.

- **Symptom.** `FETCH ALL` timed out. After `ROLLBACK TO`, the same statement succeeded without the rows that the first had passed. PostgreSQL gives 55000.
- **Cause.** An error closed a cursor only if it came from inside the cursor's query. A timeout, a cancel request or an output error between two rows left it open.
- **Fix.** Any error of a `FETCH` or `MOVE` that has started closes its cursor.
- **Cost.** A cursor no longer survives a refused backward fetch. It does not in PostgreSQL either.
- **Test.** `tests/sql/test_failed_fetch.py`.
