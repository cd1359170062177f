# Cursors, chained transactions and settings that differed from PostgreSQL

Found by the comparison with PostgreSQL and its regression scripts; the first row by reading the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ALTER DATABASE ... RESET` of the isolation level was undone by a restart just after `db create --isolation` | The compute stored the level whenever the setting was missing, until the controller had cleared it | A durable counter records that it was stored. |
| A `WITH HOLD` cursor called its functions at `DECLARE` | It ran to its end there | In a block, one with a volatile call runs as it is read, and to its end at `COMMIT`. Others still run at once, because an open cursor keeps the snapshot from advancing. |
| `ROLLBACK AND CHAIN` kept a savepoint's `READ ONLY` | The mode was read before the rollback | It is that of the outermost savepoint. |
| `restrict_nonsystem_relation_kind` had no effect | Not built | Planning a query of a view gives 55000. The setting is part of the plan's key. |
| A routine could end the transaction through `EXECUTE`, or in a loop over the rows of a write that the rollback undid | Not checked | 2D000 and 55000 |
| `attndims` was always 1, so Drizzle altered an `integer[][]` column at every push | The declared number was dropped | A column's descriptor has it. An existing column keeps 1 until it is altered. |
| `SET SESSION AUTHORIZATION` to another role gave 55P02 | It was a read-only setting | 0A000 |

**Cost.** One more stored counter, which older releases ignore.

**Tests.** `tests/differential/scripts/session_state.sql`, `tests/integration/sql/test_database_settings.py`.
