# A short loss of the quorum ended sessions and refused logins

Found by the independent history check, which models the manual of 0.2.0. Three earlier fixes had caused it.

| Symptom | The fix that caused it | Now |
| --- | --- | --- |
| 57P02 at `commit_timeout` for a commit with a `SET`, and for a held `SET`, `RESET` or `DISCARD` | [Session marks](../../session-marks.md), [resets](failed-reset-keeps-session.md) | The reply waits 15 s longer. |
| 57P03 for a login at `commit_timeout`, with all storage paused | [Replaced passwords](../access/replaced-password-returns.md) | Likewise. |
| 57P02 for a client that repeated `ROLLBACK TO` until the quorum was back | [Silent commits](commit-of-lost-block-is-silent.md), for TypeORM's pool | Only other work after the second failure ends the session. |

## Why no reply at `commit_timeout` is right

A transaction has run `SET app.tenant = 2` and appended its commit record. That record cannot be withdrawn, since it may be on three nodes, and later transactions may have read it. 0.2.0 promised three things, and the fourth is what makes a session trustworthy:

1. The client gets an error at `commit_timeout`.
2. The session stays open.
3. After that error, the session has its earlier settings.
4. The session has the state that its saved work left.

If the compute survives, the commit is saved, so 3 and 4 contradict each other as soon as 1 and 2 hold. One of them has to give way:

| Option | Gives up | Result |
| --- | --- | --- |
| Restore the settings (0.2.0) | 4 | The rows of tenant 2 are saved, and the session goes on as tenant 1. |
| Send 08007, and apply the change once the commit is durable | 3 | A program that follows 0.2.0's manual goes on as tenant 1, and its role or tenant changes some time after an error. Not built. |
| End the session | 2 | The previous code. |
| Flush the session's mark before appending the commit record | None, but only in most cases | The quorum can still fail between the two, and each such commit would hold its locks for a flush. Not built. |
| **Hold the reply until the outcome is known** | 1, for these requests only | Chosen. PostgreSQL waits for a synchronous standby in the same way. |

A login has the same choice. A writer without its read lease cannot know whether it has been replaced and the password changed, so it can only wait or refuse.

## Cost

Such a request, and the requests that share its held output, get no error at `commit_timeout`. The wait is bounded, because clients rely on getting some answer: after 15 s more the session ends as before. Terminating the session ends that further wait. It first got 57P02 then, which the history check reported, and now gets 57P01.
A replaced writer refuses a login 15 s later. The history's `late-error` check allows those 15 s only to the acknowledgement or the FATAL error of a transaction that changes its session, and no longer allows its 57P02 earlier.

A connection that TypeORM has returned to its pool stays in its failed block until its next use, which gets the FATAL error. Until then it postpones a move, like any open block.

## Missed first

The independent test of this fix found that a pool whose requests begin with `SET` or `set_config` kept its lost block for good, because only ordinary statements counted as other work. Now everything counts that does not leave a transaction or a savepoint.

## Remains

A `DISCARD` that has to drop temporary tables is a write. Once writes are refused, it ends its session, because a pooler ignores its error.

## Tests

`test_commit_that_changes_the_session_waits_for_its_outcome`, `test_reset_takes_effect_although_other_replies_are_discarded`, `test_login_waits_for_the_read_lease`, `test_long_outage_ends_only_sessions_whose_state_is_unknown`,
`test_session_stays_while_rollback_to_is_refused_repeatedly`, `test_only_a_session_that_abandons_its_lost_block_ends`.
What remains has the expected failures `test_commit_that_changes_its_session_fails_at_commit_timeout` and `test_discard_of_temporary_tables_keeps_its_session_without_a_quorum`.
