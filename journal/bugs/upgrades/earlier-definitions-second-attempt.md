# What still cannot be repaired or refused after an upgrade

[The first fix](earlier-definitions-keep-wrong-meaning.md) left cases in which data of an earlier release keeps a wrong meaning. This is a second attempt at them. They stay open, except for [generated columns](generated-columns-keep-stale-values.md).

**SQL-standard bodies of ce991b7.** We created both forms on that release and read the catalog. It stores `RETURN (SELECT id FROM seat)` as `SELECT (SELECT id FROM seat)`, and a `BEGIN ATOMIC` body as the
user's text. Its descriptor has no field for the form. Each is therefore also a valid string body, which must follow `search_path`. Binding or refusing by the look of the text would break working functions.

**Stored generated columns.** We tried the repair that a start could run, `UPDATE ... SET folded = DEFAULT WHERE folded <> fold(name)`, on data of ce991b7.

| Table | Result |
| --- | --- |
| A foreign key references the column | 23503 |
| The column is unique, and a row written after the upgrade has the new value | 23505 |
| The table has an `UPDATE` trigger | It fired and changed another column. |

The first two need the owner's decision, and skipping triggers leaves the application's derived data stale. Keeping the earlier function instead is wrong for databases that have since written rows,
and a dump cannot express it. Refusing writes would need a scan of each such table before the start serves, or would stop tables with no stale row. `tusker_check` reports the rows.

**Unique indexes that no settings reproduce** are already refused: writes fail with 55000 until `REINDEX`.

**Not tried, only read.** An earlier log has no time for a `setval`, so a restore cannot place it. An earlier dump lacks the dependency of a trigger on the tables that it reads, and `pg_restore` chooses the order.

**Tests.** The first three have expected failures in `tests/known_issues/test_sql.py`.

## A narrower repair of generated columns

We also worked through, but did not build, a repair of only those rows whose stored value equals the expression under the earlier rules and differs under the current ones. That would leave alone the values of a
replaced routine, which PostgreSQL keeps too. It does not close the bug:

- The binder has the earlier rules only for collations and `nullif`. The earlier `power`, `timezone` and regular expressions no longer exist, so their rows cannot be told from a user's.
- A column does not record which release computed it. The table's semantics version does not either, because any schema change and every index upgrade of 0.2.0 has raised it. Every start would have to scan every such table.
- The three failures in the table above remain, and queries read the old values until it ends.
