# `lock_timeout` had no effect in the statement that set it

- **Symptom.** `SELECT set_config('lock_timeout', '200ms', true), pg_advisory_xact_lock(1)` waited without end. So did a stable function with a `SET lock_timeout` clause.
- **Cause.** Each statement copied the setting when it began.
- **Fix.** Every change of the setting updates the copies of all open statements, including those of cursors.
- **Rejected.** A copy in `SessionState` would add 8 bytes to each idle session.
- **Test.** `lock-timeout-set-inside-a-statement` in `tests/isolation/scripts/locks.txt`, which also runs on PostgreSQL.
