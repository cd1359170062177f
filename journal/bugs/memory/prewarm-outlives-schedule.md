# A prewarm statement outlived its schedule

**Found by** a review of the code, and then shown: after `db unschedule`, the statement kept running with its table locks.

**Cause.** The size controller started the statements and kept no handle on them.

**Fix.** Each run has a stop token. The controller requests the stop when the schedule is removed or ends, and when the compute stops. That terminates the prewarm session.

**Cost.** None.

**Test.** `test_schedule_prewarm.py`.
