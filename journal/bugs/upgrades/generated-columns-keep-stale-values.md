# Generated columns kept the values of an earlier release's functions

Found by the review of the manual against its promises. [An earlier attempt](earlier-definitions-second-attempt.md) gave up on it.

- **Symptom.** After an upgrade, `folded = fold(name)` was false for a column `folded GENERATED ALWAYS AS (fold(name))`.
- **Cause.** Routines' collations and some built-in functions have changed, and only indexes were rebuilt.
- **Fix.** A column now records whether this release has computed or verified its values. The fiber that upgrades indexes scans every other generated column once.
  It computes a value again if the earlier rules give the stored one, so the values of a replaced routine stay, as in PostgreSQL. With a changed built-in function and no routine, every differing value is repaired.
- **The earlier objections.** Triggers do not fire, as in PostgreSQL's `ALTER COLUMN ... SET EXPRESSION`. The new field spares later starts the scan. An update can move a stale row behind the batches, so only a scan that finds none ends the repair.
- **What remains.** A column that a foreign key references is only reported, since `ON UPDATE SET NULL` would lose data. So is one whose new value violates a constraint, and a value that a routine computed
  with a built-in function of 0.1.0. Queries read the old values until the repair ends.
- **Cost.** One scan of each such table, or two and the updates if it has stale rows. Not measured. One field in each column's descriptor, which earlier releases skip.
- **Test.** `tests/upgrade/test_generated_column_upgrade.py`, on data of ce991b7 and 0.2.0.
