# A write that fails at once with 58000 keeps the session's state

Found by the independent test of the core. The behavior is PostgreSQL's, and the manual was ambiguous.

**Symptom.** After `commit_timeout`, a query string took an advisory lock, replaced a prepared statement and called `nextval`. Its `INSERT` got 58000, and all three changes stayed.

**Cause.** The volume's refusal is an ordinary statement error. Only a request whose replies are discarded restores the session.

**Decision.** The state stays. The client has received the replies to the statements before the `INSERT`. Undoing them would release a lock that it was
told it holds, and drop a statement that its driver has cached after `ParseComplete`. PostgreSQL keeps the same state after any error, also that of the failing statement.

**Test.** `test_refused_write_keeps_the_session_state_that_postgresql_keeps` compares the state with PostgreSQL's after the same request has failed there.
