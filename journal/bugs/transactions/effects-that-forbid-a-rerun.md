# Effects that forbid a rerun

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
