# A write that fails at once with 58000 does not restore the session

Open. Found by the independent test of the core. ce991b7 has it too.

**Symptom.** After `commit_timeout`, a query string took an advisory lock, replaced a prepared statement and called `nextval`. Its `INSERT` got 58000, and all three changes stayed.
PostgreSQL keeps them after any error, but the manual promises to restore them.

**Cause.** Only `Session::AbandonOutput` applies `SessionUndo`. The volume's refusal is an ordinary statement error.

**No fix was attempted.** The undo covers all output that has not been sent, which can include successful requests of the same pipeline. A fix needs an undo for each request.

**Test.** `tests/known_issues/test_refused_write_session_state.py`, which is expected to fail.
