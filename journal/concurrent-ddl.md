# Schema changes beside other sessions

## Problem

Concurrent DDL was the least tested area. The existing test checked constraints in each snapshot, with one session
running a fixed list of changes. It could not notice a missing row.

`tests/isolation/test_concurrent_schema_changes.py` has two sessions that run random changes which keep the data
(indexes, concurrent or not; columns; types; primary keys; truncate and refill; drop and replace), with rollbacks and
statement timeouts. Five writers each own some rows and know exactly what every query must return. One session compares
index reads with a scan in the same snapshot, and one runs `pg_dump`.

## Bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| The stress, in 6 of its first 8 long runs | After "add a column, fill it, drop the old one", a transaction with an older snapshot saw the new column under the old name, all NULL. Its `UPDATE ... WHERE` silently matched nothing. | Dropping or renaming marks the table as a rewrite does. |
| Reasoning from that | If the migration's own snapshot was old, its filling missed newer rows, and the drop destroyed their values. | It advances when it takes the lock, or fails with 40001 at the drop. |
| Reading, while looking for the first | `DROP INDEX CONCURRENTLY` told writers to stop maintaining an index that `CREATE INDEX CONCURRENTLY` then marked valid. | Each step of the build checks that the index is still maintained. |
| Reading | `COPY (query) TO` and `CREATE TABLE AS` planned without the check that an index is older than the snapshot, and so lost rows. | They plan with their transaction. |
| Known | `pg_dump` read the latest catalog with the rows of an older snapshot. | See below. |

PostgreSQL has the first two at `REPEATABLE READ` too, but its default is `READ COMMITTED`. Here every migration would
have met them. My first guess for the stress's failures was the index race; a diagnostic showed a sequential scan.

After the fixes, ten runs of 3,000 attempted changes each passed.

## pg_dump

| Option | Why not |
| --- | --- |
| Fail a dump when the catalog's version changes | Any `CREATE TABLE` or `ANALYZE` would fail a long dump. |
| Bind every statement against the snapshot's catalog | Writers must use the latest indexes and constraints. |
| Always require the advance to the latest catalog | A driver's type lookup in the middle of a report would fail with 40001. |

Chosen: a read-only transaction block pins the catalog at its first query of a system table, if its snapshot includes
that version or can advance to it. Statements still bind against the latest version, and fail with 40001 if a table's
name or columns differ from the pinned ones. In the stress, which changes the dumped table about 15 times a second, a
third of the dumps failed and the others were consistent.
