# Effects that forbid a rerun, and two slow paths

Open. Found by listing every call of `ForbidRerun`. The changes below were designed but not built.

| A conflict gives 40001 after | Can it be removed? |
| --- | --- |
| `pg_advisory_unlock_all` | Yes, unless another session takes one of the locks: note each release as a single unlock does. |
| Taking or releasing over 256 session-level locks | Yes: count them in a map that is charged to the accountant. |
| `setval` after a read of the sequence's position | Yes: log the read, and give it to the rerun again, as `SetvalLog` does for `nextval`. |
| `setval` backward after the statement's own `nextval` | Only if the rerun repeats that call, which has to be checked before output and before a commit. |
| Over 256 calls of `setval`, or over 64 of `nextval` before one | Only with a log that is charged to the accountant. |
| The release of an earlier statement's lock that another session has taken | No. The rerun would do without the lock what the first run did under it. |
| A rerun that sets another position on a sequence that others have used | No. It would issue their values again. |
| Rows that the client has received, `COPY FROM` input, a procedure's commit | No. They cannot be taken back, or are not kept. |

`tests/known_issues/test_rerun_effects.py` shows the first four.

**A small `UPDATE` before a large one.** The first statement on the table takes the [lock pass](bug-needless-serialization-failures.md) that was meant for the second.
With 400,000 rows and eight writers, a function ran 28 and 45 times in two calls, and both succeeded. The pass should name its statement by its index among the attempt's
modifications. It has no test, since the number of runs depends on timing.

**Advisory unlocks.** A session's locks are a singly linked list, newest first. Releasing 10,000, 20,000 and 40,000 oldest first took 0.19, 0.70 and 3.55 s in one run on a loaded machine.
A map for each session would fix it without enlarging the requests of waiters. It has no test, since only time shows it.
