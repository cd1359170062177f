# A policy with a bypass flag made its table unreadable

**Found by** the independent test of applications.

**Symptom.** With `organization_id = ... OR current_setting('app.is_support') = 'on'` as its policies, `count(*)` of a table of 3,000 rows failed with 54001.

**Cause.** To plan the case in which the flag is on, the planner removed the `OR` and called the function that adds the table's policies to the conditions. Only tables that are large enough for an index reach that rewrite, and no test had one.

**Fix.** Implicit conditions, which are policies and date bounds, are added once, before the function that recurses.

**Cost.** None.

**Tests.** `tests/differential/test_generated_policies.py`.
