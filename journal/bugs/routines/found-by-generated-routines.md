# Differences that the generator of routines found

`tests/differential/test_generated_routines.py` compares random routines and triggers with PostgreSQL's, through DDL and a dump and restore. On ce991b7, 5 of
its first 12 seeds differ: in a lost `SET`, a routine's search path and returned records. It found these in the code that had those fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A trigger with `WHEN (pg_trigger_depth() = 0)` fired for a cascaded change, and a `BEFORE` trigger there saw 1 for 2. | PostgreSQL runs a referential action inside a trigger. | The function counts the running actions. | `trigger_order.sql` |
| A `BEFORE` trigger's update of its own row passed if it changed no value. PostgreSQL gives 27000. | The writer compared bytes. | It also looks for a version from a later command. | `triggers.sql` |
| After `ADD COLUMN`, an SQL function or `RETURN QUERY` with too few columns failed only if it had a row, and with another SQLSTATE. | Only rows were checked. | The columns are. | `triggers.sql` |
| An unknown function with a named argument gave 0A000. | The arguments were bound before the name was looked up. | 42883. | `names.sql` |

**Not compared.** PostgreSQL's result depends on its plan or its session's history where it inlines an SQL function, folds a variable into a plan, or has compiled
a routine under another search path or before DDL. The generator avoids those, and says where. It also avoids errors that only PostgreSQL raises: for a field of a `NEW`
that was assigned NULL, for a returned field of another length, and for `RETURN NEXT` of a NULL row of another table.

**Cost.** One more lookup for each updated or deleted row once a trigger of the statement has written. Not measured.
