# Releasing advisory locks oldest first took quadratic time

First recorded with [the effects that forbid a rerun](effects-that-forbid-a-rerun.md).

- **Symptom.** Releasing 40,000 session-level locks took 2.8, 3.1 and 2.9 s.
- **Cause.** Each release searched the session's singly linked list, newest first.
- **Fix.** The request is found through the lock table, and the list is doubly linked. The same releases take 15, 11 and 10 ms.
- **Rejected.** A map for each session. It would repeat the lock table, and need large allocations at a point that must not fail.
- **Cost.** Eight bytes for each request. Removing padding from `LockWait` makes up for that in a waiter's pending request.
- **Test.** `test_advisory_locks_are_released_oldest_first_in_linear_time` in `tests/sql/test_large_inputs.py`.
