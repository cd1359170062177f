# A rerun kept the stronger row lock of an exception block

Found by the independent test of earlier lock fixes. It is older than they are.

- **Symptom.** A routine locked a row `FOR KEY SHARE`, then `FOR UPDATE` in a block that ended with an exception, and ran again after a conflict. The row stayed locked `FOR UPDATE`.
- **Cause.** The rerun's weak request was answered with the undone run's stronger lock, which then counted as acquired before the savepoint.
- **Fix.** The rerun claims a request of exactly its mode, and the stronger one stays unclaimed. A write ignores unclaimed requests, so that its version does not carry their mode.
- **Cost.** One more lookup in the lock table for such a row. Not measured.
- **Test.** `tests/isolation/test_rerun_lock_modes.py`.
