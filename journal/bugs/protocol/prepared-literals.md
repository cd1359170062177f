# A prepared statement read its time literals again at the wrong moments

Found by the independent test of the SQL fixes, and by reading the code of moves.

- **Symptoms.** After a move, `'2027-03-01 10:00'::timestamptz` was read in the session's present zone, and `'now'` changed. After DDL on the statement's table,
  neither was read again, as PostgreSQL does. Under another `search_path`, both were read at every execution.
- **Cause.** The values were kept for good, but not in the session's image.
- **Fix.** The statement keeps the values with a hash of its resolved search path and of its tables' stored descriptors and statistics. A new plan with another
  hash reads them again. Both are in the image; the hash is the same on every compute, which a catalog version is not.
- **Cost.** One more field in the image, which is absent in one from an earlier release. Such a statement is planned at each execution under another path, as before.
- **Tests.** `tests/differential/scripts/prepared_literals.sql` and `tests/integration/protocol/test_session_statements.py`.
