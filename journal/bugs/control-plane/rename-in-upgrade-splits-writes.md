# A swap of names during an upgrade let one URL commit to two databases

**Found by** the independent test of backups and upgrades.

**Cause.** The rename itself replaced the compute of c96bea4, whose handover has no login names. Its successor reported an empty list, which the controller took for no earlier sessions.

**Fix.** A rename is refused until the compute and its agent report login names. Refusing only while sessions are open would miss one that logs in before the handover.

**Test.** `test_a_rename_waits_for_a_compute_that_records_login_names`.
