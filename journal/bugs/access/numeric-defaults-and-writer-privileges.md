# Unquoted large defaults, and two missing privilege checks

Found by the independent test of clients and SQL.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A JavaScript tool rounded `DEFAULT 9007199254740993` | The catalog printed it without quotes | A number that is negative or exceeds `integer` is quoted and cast, as in PostgreSQL | `constant_defaults.sql` |
| A role without `SELECT` could use columns in `COPY FROM ... WHERE`, and take `ACCESS SHARE` | No check, and the rules of a later PostgreSQL | Those of version 15 | `test_writer_privileges.py` |

The fixes cost nothing.
