# Two differences from PostgreSQL's roles

Found by the independent test of clients, by reading the code. `tests/integration/sql/test_role_boundaries.py` shows both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SET ROLE` inside a `SECURITY DEFINER` routine changed the caller's role | Not checked | 42501, also in a routine that it calls |
| `information_schema.views` showed a definition to every role | Not checked | NULL except for the owner. `pg_views` shows it, as in PostgreSQL. |

**Cost.** A routine that relied on the first now fails.
