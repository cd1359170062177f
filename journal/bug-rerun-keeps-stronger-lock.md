# A rerun keeps the stronger row lock of an exception block (open)

Found by the independent test of the last lock fixes. It is older than they are.

- **Symptom.** A routine locks a row `FOR KEY SHARE`, then `FOR UPDATE` in a block that ends with an exception, and runs again after a conflict. The row stays locked `FOR UPDATE`.
- **Cause,** from reading. The rerun's weak request is answered with the undone run's stronger lock, which then counts as acquired before the savepoint.
- **Fix.** None was attempted.
- **Test.** `tests/known_issues/test_rerun_lock_modes.py`, expected to fail.
