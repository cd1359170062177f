# A test signalled computes that had already ended

**Found by** reading `test_a_login_waits_while_other_starts_delay_its_compute`. It has not been seen to fail.

**Cause.** `node stop` ends an agent's computes. The test then killed their pids, which succeeds only until init has reaped them. The development machine's init does that within about a second.

**Fix.** The test no longer signals them. Its assertions are unchanged.

**Cost.** None.

**Test.** That test.
