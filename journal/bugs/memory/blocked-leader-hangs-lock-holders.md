# Large statements waited without end behind a leader that could not go on

Found by the independent test of the core.

**Symptom.** At 1 unit, 25 procedures, `COPY`s and cursors took a shared lock that another session sometimes took exclusively. In most runs of ten such databases for 170 s, one stopped for good, without an error.

**Cause.** A dump of the arbiter showed it. The waiter that pinned most did not fit beside statements that waited for a lock. The lock's holder fitted, but had to leave the pinned share to that leader.
The leader was deferred for an overdue waiter, so the queue had no head. Without a head, and with an idle holder or only deferred ones, the arbiter neither chose another leader nor ended a deadlock.

**Fix.** After 3 s in that state, the fitting waiter of the oldest transaction becomes the leader. A timeout with 40P01, which the test's report proposed, would have aborted statements that can finish.

**Test.** The simulator's `hold_lock_behind_blocked_leader`, and its mutation.
