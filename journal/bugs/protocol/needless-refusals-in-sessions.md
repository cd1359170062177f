# Needless errors and waits of read-only transactions, standard bodies and holdable cursors

Found by the independent test of the SQL fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A read-only transaction could not write or lock a temporary table, or use its sequence. | The check ignored the targets. | It passes if every written or locked relation is temporary. | `read_only_transactions.sql`, `test_copy_endings.py` |
| A `RETURN` or `BEGIN ATOMIC` body waited for DDL on a table that it named only in a `regclass` literal. | A call locks what its text names, so that no rename changes its meaning. | The compiler replaces such a name by its OID, and then needs no lock. | `test_session_statements.py` |
| A partly read `WITH HOLD` cursor with `random()` or `clock_timestamp()` caused 40001. | Any volatile call kept its query open, so the snapshot could not advance. | Only a call that can have side effects does. | The same |

A holdable cursor that calls `nextval` or a volatile routine still counts as partly read. Running it to its end before a conflict would cause effects that PostgreSQL
never does if the cursor is closed first.

**Cost.** Not measured.
