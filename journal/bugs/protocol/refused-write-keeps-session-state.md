# 58000 left two session states

Found by the independent test of the core, and again by the review of the manual.

- **Symptom.** After `commit_timeout`, a query string took an advisory lock, prepared a statement and called `nextval`, and its `INSERT` got 58000. All three changes stayed. If the same request's reply was discarded, it got the
  same code, and all three were undone. A client that retries stacks a lock that it never releases, or assumes one that it has lost.
- **Cause.** The volume's refusal was an ordinary statement error.
- **Fix.** A request that fails with 58000 and has changed one of those undoes them from the undo log of its unsent replies, and the error replaces those replies. Savepoints and held cursors stay, since nothing has read what is not durable.
- **Rejected.** Keeping the state, as PostgreSQL does after any error, was the first decision. It is consistent with the replies, but a driver shows only the error. Keeping it for discarded replies too would give a client a lock that it
  was never told of.
- **Broken first,** and found by the independent test of this fix. Undoing a named Parse left psycopg with 26000 for good, because its pipeline caches a name whose Parse has failed. Removing the reply to a `COMMIT` without writes,
  or to a `RELEASE`, hid a committed `SET ROLE` or a lost savepoint. Parse messages now stay, and so does all of a request with such a statement.
- **Tests.** `test_refused_write_leaves_the_session_like_a_discarded_reply`, `test_refused_write_leaves_no_session_state`, `test_refused_write_keeps_the_replies_of_what_stays`.
