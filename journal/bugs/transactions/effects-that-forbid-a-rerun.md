# Effects that forbade a rerun

Found by listing every call of `ForbidRerun`. [The undo log](../../undo-log.md) has the design, and the proof for the lock that is taken again.

| A conflict gave 40001 after | Now |
| --- | --- |
| `pg_advisory_unlock_all` | Each release is an entry, as a single unlock is. |
| Taking or releasing over 256 session-level locks | One entry for each lock, charged to the accountant. |
| `setval` after a read of the position, backward after `nextval`, over 256 times, or after over 64 calls of `nextval` | The call is undone, or else its repetition is skipped. |
| A rerun that sets another position on a sequence that others have used | It only moves the sequence forward. |
| The release of an earlier statement's lock that is taken again | 40001 remains. |
| Rows that the client has received, `COPY FROM` input, a procedure's commit | 40001 remains. They cannot be taken back, or are not kept. |

**Tests.** `tests/isolation/test_rerun_effects.py` and `scripts/reruns.txt`.
