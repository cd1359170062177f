# Single statements differed from PostgreSQL

**Found by** the independent tests of SQL, transactions and applications.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `REINDEX` and table rewrites accepted rows that overlap under a replaced function. | Only unique indexes were verified. | `FillIndexes` verifies the constraint of an index that calls a routine. |
| A cascade's `BEFORE` trigger skipped hidden rows under `FORCE`. | PostgreSQL suspends `FORCE` there. | So does Tusker, through a setting that is part of every plan's key. |
| `UPDATE view SET c = DEFAULT` stored the table's default. | It used the table's column. | It stores NULL. |
| After `text` became `char(5)`, `CHECK (code IN ('a ', 'b'))` admitted `'a'`. | The column's type became the list's common type. | Before that change, the list is written as separate comparisons. |
| `ON CONFLICT DO NOTHING` ignored a deferrable key, or gave 23505. | Its index is not unique, so it was no arbiter. | It is one, which the writer refuses with 55000. |
| A table in a policy, an invoker's view or a standard body needed `USAGE` on its schema. | Stored names were checked like written ones. | They need only the table's privileges. |
| `ANALYZE` of another's table aborted the transaction. | It required ownership. | It warns and skips the table. |
| A role could not rename, comment on or reindex its temporary table. | Those statements were the owner's. | Each authorizes its relation. |
| `pg_has_role` ignored `WITH ADMIN OPTION`. | It looked for one word. | It parses the list. |
| Wrong errors for a view with a repeated column, `security_invoker = yes`, `pg_database_owner`, `int4range('[1,2]')`, and `ctid` after a whole row of an outer join | | They work. |

**Not fixed.** `lower(column::name)` knows only ASCII. The fix changes an immutable result, so it needs a new semantics version and a check of every index that can reach such a cast through a routine.

**Cost.** A referential action that runs user code changes the settings twice, also for the owner.

**Tests.** `views_and_constraints.sql`, `policy_definitions.sql` and `ctid.sql` in `tests/differential/scripts`, and `test_only_triggers_inside_a_referential_action_ignore_force`.
