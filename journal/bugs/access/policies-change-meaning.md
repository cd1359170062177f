# Policies changed their meaning, or were bypassed

**Found by** the independent comparison of single sessions with PostgreSQL.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ADD COLUMN` captured a name in the same table's policy, or made it ambiguous. | It stored a descriptor that it had copied before the definitions were rewritten. | It reads the descriptor again. The other callers do so already, or replace the whole text. |
| `DROP COLUMN` then gave the ambiguous policy the new column, and `pg_dump` showed that one. | A text that could not be bound counted as having no dependencies. | A schema change fails beside such a policy, and warns of any other such definition. `pg_policy` fails instead of showing other columns. |
| A view of ce991b7 hid newer columns from a policy's subquery, whose name then meant the outer column. | The view's column counts stayed in force while the policy was bound. | Enclosing views decide only a policy's role. |
| `GRANT staff TO owner` stored nothing, and `pg_has_role` was always true for the owner. | Both shortcuts were older than `FORCE ROW LEVEL SECURITY`. | The owner's memberships are stored with the database's privileges. |
| The error of `ON DELETE SET NULL` showed a hidden row. | The detail was filtered for the current role, which is the owner during the action. | It is filtered for the action's caller. |

**Damage.** `tusker_check` reports a policy that no longer binds. A captured name is valid text, and a column has no creation time, so it cannot be told from an intended one. `docs/row-security.md` has a query for the candidates.

**Rejected.** Failing beside every definition that cannot be bound: renaming an object back is how a view of ce991b7 is repaired.

**Cost.** A dump fails while a policy would be shown wrongly. `GRANT owner TO migrator` and `GRANT migrator TO owner` together now give 0LP01, as in PostgreSQL.

**Tests.** `policy_definitions.sql` and `test_stored_policies.py` in `tests/differential`, `tests/upgrade/test_policy_upgrade.py`, and `tests/integration/sql/test_row_security.py`.
