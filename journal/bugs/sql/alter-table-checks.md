# ALTER TABLE skipped checks

Found by the independent comparison of single sessions with PostgreSQL. `tests/differential/scripts/tables_in_use.sql` shows each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Changing a key's type committed an orphan under a deferred `NOT VALID` foreign key | The pending check named the old key | The pending checks of both sides run first, and a failure gives 55006. |
| Widening `integer` left rows that violate a `CHECK` | The values stay, but the constraint can resolve to other operators | A new type verifies the column's checks, which costs a scan. |
| `ALTER TABLE`, `TRUNCATE`, `DROP` and `CREATE INDEX` ran under an open cursor, which went on with the old table | Not checked | 55006 |
| `ROW_COUNT` was 0 after `CREATE TABLE AS` | The count was only in the command tag | It is the portal's. |

PostgreSQL refuses any `ALTER TABLE` while a check is pending. Here a check that passes, or that the change cannot affect, is no obstacle.
