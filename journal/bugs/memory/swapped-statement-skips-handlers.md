# A swapped-out statement skipped its exception handlers, and reported a lock timeout late

Found by the review of the fixes of memory.

**Cause.** Every error was treated alike. After a failed lock wait the statement first waited for its memory, without a bound, even if nothing would read it. After a failed wait for memory it waited 0.5 s, and then ended past its handlers.

**Fix.** A block with `EXCEPTION` registers its conditions. An error that one catches waits for the memory, and a cancel request still ends that wait. Any other error ends the statement at once.
The question must be asked before unwinding, because afterwards the buffers may have been freed.

**Cost.** A cancelled statement no longer waits 0.5 s for its memory, so its transaction's cursors are closed in slightly more cases.

**Tests.** `test_lock_timeout_of_a_swapped_statement_does_not_wait_for_memory`, and the simulator's `handle_error_of_swapped_statement`.
