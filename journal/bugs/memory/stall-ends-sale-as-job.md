# A stall early in a sale shrank the database to one unit

**Cause.** A burst of at most 15 s counted as a finished job after 150 ms without CPU use. A commit stall of 0.4 s looks the same, so 10 units became 1 just before the backlog arrived.

**Fix.** Two more conditions, which are evaluated only when the CPU suggests that a job has ended:

- No commit is outstanding, and no session that took part has a statement or transaction in progress. That covers storage, locks, memory, and a pause of the compute. The job ends when they have finished.
- The burst was not a stream of requests from several sessions that has stopped or slowed. That covers a gateway, the network and the application, during whose stall the compute has nothing to wait for.

**Rejected.** Only the first condition: it cannot see a paused gateway. A longer delay: stalls have no maximum, and a job of 2 s has under 10% of its allowed cost to spare.
A limit on the number of open sessions: a job beside an idle connection pool would be held.

**A partial stall.** The second condition at first required a burst of 50 requests a second that fell to a quarter. With 14 copies of `test_stalled_load.py` on six cores, its gateway case failed in 7 of 42 runs.
A trace of each step showed two gaps. The rate could fall by less, for example from 190 to 105 requests a second, which took the CPU use below that of the minimum size, and all sessions were idle
when they were sampled. And a burst of under a second had its requests divided by a whole second, so it did not count as a stream.

The policy now also compares the CPU time per request. A slower stream keeps it, whereas the end of a job beside a stream must more than halve it. A burst with at most 20 ms of CPU per request is a stream at any rate.
All 42 runs then passed. A factor nearer to 1 for the rate was rejected: a burst just above the threshold ends with an arbitrarily small fall. A job that uses less CPU than the stream beside it is now held.

**The end of a stall.** Under the same contention, the storage case failed too (6 of 56 runs of the file). All waiting commits finished together, and a step saw every session idle before the next requests arrived.
A job whose work has waited now ends no sooner than 0.5 s after the first step without unfinished work. The delay does not restart, since a steady stream beside a job would restart it for ever.

**Cost.** A short burst of many small requests is now held for the usual 30 s, because its end cannot be told from a stall. Counting requests adds one load to each batch of input, and at most 256 increments to each step.

**Tests.** `test_stalled_load.py`, `PolicyTest.JobDoesNotEndWhileItsWorkWaits`, `PolicyTest.InterruptedRequestsOfSeveralSessionsAreNoJob`,
`PolicyTest.RequestRateThatFallsWithCpuUseIsNoJob` and `PolicyTest.JobBesideSteadyRequestsIsNotHeld`.
