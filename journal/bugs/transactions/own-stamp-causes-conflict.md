# 40001 for a lock that only the same session has held

Found by the independent test of the core.

- **Symptom.** A session that repeats "read a busy row, take a private lock" got 40001 in 36 to 40% of 1,000 transactions. ce991b7 has it too.
- **Cause.** A release stamps the lock with the newest commit, which may not be durable. A transaction that wrote nothing does not wait for it, so the session's next snapshot is below its own stamp.
- **Fix.** The stamp is the higher of the commit point and the session's dependency LSN, which is what its next snapshot includes. The dependency LSN covers the holder's own commit and every
  commit that it has advanced to. Discarded output lowers that LSN, so such a session stamps its session-level locks with the newest commit from then on.
- **Rejected.** The commit point alone would hide the holder's commit from the next one. Making the session's next snapshot wait for its stamp would stop its reads while the quorum is lost.
- **Cost.** The next holder no longer advances past an unrelated commit that was neither durable nor seen by this one. No client can know of such a commit. `ModelTest` required that advance, and now checks the new rule.
- **Test.** `tests/isolation/test_needless_conflicts.py`.
