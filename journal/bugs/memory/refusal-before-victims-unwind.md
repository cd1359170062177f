# A query got 53200 just as the memory for it was being freed

Found by a full CI run under load: one of ten queries of `pg_locks` failed in `test_hundreds_of_queries_send_rows_then_wait_and_then_grow`. The ten were then removed from the test, and are back.

**Cause.** The stacks and output of 240 waiters made each query too large for the cap. After 10 s the arbiter reruns such waiters, and restarts the timeout of the query that it is deciding. But each query has its own timeout.
One that ended a moment later found no waiter left to rerun, while their memory was not free yet, and was refused. Only the four `pg_locks` queries with a streaming slot show that, since the others are rerun in place of an error.

**Reproduction.** The failed run kept no message, so this is the only cause that was reproduced. 18 runs of the test and of variants with other sizes passed. With the `pg_locks` queries woken 60 ms apart, three got 53200 in one of three runs.

**Fix.** Choosing a victim restarts every timeout. So does each new minimum of the fixed memory, since a queue that drains slowly is no reason to refuse either.

**A second cause,** which the 400 procedures of `small-values-and-stacks-deadlock.md` showed. A statement got its budget, the capacity fell, and its charge failed. It still counted as running, so nobody was swapped out or rerun, and after 10 s it got 53200.
It now returns the budget after 0.4 s and queues again.

**Cost.** A statement that can never fit may be refused later, by 10 s for each such event.

**Tests.** The simulator's `unwind_victims_slowly` and `lose_capacity_after_grant`, with their mutations.
