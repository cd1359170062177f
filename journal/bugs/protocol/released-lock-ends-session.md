# A lock that was taken and released again ended its session in a lost quorum

Found by comparing that ending with the promises of 0.2.0, under which the session stays open.

- **Symptom.** One request took a session-level advisory lock, committed and released the lock. When its reply was discarded, the session got 57P02, although its state was the same for either outcome.
- **Cause.** Each acquisition counted as a session change.
- **Fix.** The undo log of the discarded replies has the net change of each lock, and only that counts.
- **Remains.** After a crash the mark decides, which precedes the commit and so cannot know of the release.
- **Test.** `test_session_stays_if_its_unconfirmed_commit_has_released_its_lock_again`.
