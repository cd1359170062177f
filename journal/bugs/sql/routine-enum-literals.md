# A routine reads its enum literals again after `RENAME VALUE`

Found by the review of the manual against its promises. It was listed as a known issue, but PostgreSQL gives the same result, so nothing was changed.

We called a function that returns `'free'::state`, renamed that label, and called it again. PostgreSQL 15 and 18 agree:

| Between the rename and the second call | PL/pgSQL | SQL |
| --- | --- | --- |
| Nothing, or another session's `VACUUM ANALYZE` | The new label | 22P02 |
| Another session creates its first temporary table, or a schema | 22P02 | 22P02 |
| Another session creates and drops 300 unrelated tables | 22P02 | 22P02 |
| `DISCARD PLANS`, or a new session | 22P02 | 22P02 |

The old value lives only in a cached plan, which unrelated work of any session discards. PostgreSQL's page on `PREPARE` also says that a statement is analyzed again after DDL on the objects that it uses.
So no program can rely on the old value, and Tusker's 22P02 is a result that PostgreSQL can give for the same session's statements.
An SQL-standard body keeps its literals in both systems.

**Test.** The end of `tests/differential/scripts/prepared_enum_literals.sql`.
