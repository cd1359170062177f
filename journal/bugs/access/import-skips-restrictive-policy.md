# `db import --skip-unsupported` left out a restrictive policy

**Found by** the independent test of applications. One tenant read another's rows in the copy.

**Cause.** Only tables were treated as impossible to skip.

**Fix.** Neither can a restrictive policy be, nor the enabling of row-level security, nor any policy if some policy calls a routine or reads another table.
A `SECURITY DEFINER` routine also stops the import if it would gain the management of roles and can reach a statement that uses it.

The independent test of this fix got past it four ways: a view that reads the table of a skipped policy, a routine that stops bypassing `FORCE`, a `RETURN` body, and a trigger. It also had a harmless `CREATE ... GROUP BY` refused.
One graph of the names in all definitions now decides what a routine reaches.

**Rejected.** Replacing the policy by `USING (false)`. Another table's policy with `NOT EXISTS` over this one would then show more rows.

**Cost.** Such a source must be changed before it can be imported.

**Tests.** `test_a_policy_that_hides_rows_is_not_skipped`, `test_a_routine_that_would_gain_the_management_of_roles_stops_the_import`.
