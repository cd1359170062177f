# Waiters took every stack

**Symptoms.**

- During a quorum loss at the maximum size, 1,000 writers stopped all reads. Found by the independent test of the core.
- Lock waiters that cannot be undone, such as `LOCK TABLE` in transactions that had written, kept the lock's holder from running its `COMMIT`. The design admitted this.

**Cause.** Both kinds of waiter park with a stack, and nothing kept the next one from starting. The reserve for lock holders did not help, because the waiters hold locks too.

**Fix.** Once 16 writers are parked for the log, later statements are undone before their first write and wait without a stack. A commit cannot be undone, so it is then
appended at once, and only its reply waits. When no stack is left for a lock holder, the worker lists the locks, and starts the holders that others wait for on the last headroom.

A reserve of stacks for readers is not possible: a request has to run before it is known to be a read.

**Cost.** A commit in such a stall gets 08007 where it might have got 58000. The log can pass its limit by one commit record for each open transaction. Speed was not measured.

**Tests.** `test_reads_go_on_while_writers_wait_for_the_quorum`, `test_lock_holder_runs_while_its_waiters_take_every_stack`.
