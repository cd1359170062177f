# 40001 for a lock that only the same session has held (open)

Found by the independent test of the core.

- **Symptom.** A session that repeats "read a busy row, take a private lock" got 40001 in 36 to 40% of 1,000 transactions. ce991b7 has it too.
- **Cause.** A release stamps the lock with the newest commit, which may not be durable. A transaction that wrote nothing does not wait for it, so the session's next snapshot is below its own stamp.
- **Not fixed.** Two designs were considered, and neither was built. A stamp at the durable commit would hide from the next holder a commit that this one has protected or advanced to.
  Making the session's next snapshot wait for its stamp would stop its reads while the quorum is lost.
- **Test.** `tests/known_issues/test_needless_conflicts.py`, expected to fail.
