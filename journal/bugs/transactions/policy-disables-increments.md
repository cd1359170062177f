# Under row-level security, increments waited for each other

**Found by** the independent test of the SQL fixes.

**Symptom.** `EXPLAIN` showed `Row Lock: INCREMENT`, but a second increment waited.

**Cause.** The writer refused every isolated update that had a policy check, and the planner did not look at that check.

**Fix.** The planner allows an increment if the check is not volatile, uses no counter and reads no table. The writer then evaluates it like a `CHECK`.

**Cost.** None.

**Tests.** `policy-keeps-increment` and `bound-in-policy` in `tests/isolation/scripts/counters.txt`.
