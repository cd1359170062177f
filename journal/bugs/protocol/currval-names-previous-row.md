# After 08007, currval named the row before the saved one

Found by the independent test of clients.

- **Symptom.** An autocommit `INSERT` with a serial key got 08007, after a crash or a lost quorum, and was saved. `currval` and `lastval` then returned the previous row's key.
- **Cause.** Both paths restore the session as of its last reply, and a new `currval` was no [session change](../../session-marks.md).
- **Fix.** A commit writes the values that it may contain into a session mark, unless the gateway has them, and the next compute applies that mark. After a lost quorum the compute keeps the values. One whose reservation is not
  durable becomes undefined, because a successor could issue it to another session.
- **Rejected.** Ending the session would close every connection that is in such an `INSERT` at a crash. Undefining `currval` after each 08007 needs no log, but loses it after a `SELECT` too.
- **Also needed.** The first record of a resumption made the gateway forget the lost compute's id, so a second crash lost the mark. That record now has the new values. Marks of sessions that end with a FATAL error are erased
  after two minutes, and a new session with the same id ignores them.
- **Missed first,** and found by the independent test of this fix: a plain query can pass the value on through `set_config`.
- **Cost.** One write of a tree in each such commit, mostly without the marks' mutex, and the mark's number in that session's later replies. A block whose `INSERT` was answered before its `COMMIT` pays nothing.
  With 200 pgbench clients and 200,000 such inserts at 32 units, alternately three times, the log grew from 104 to 127 bytes for each. The compute's CPU time for each was 36.2, 28.3 and 25.2 µs before,
  and 24.7, 26.1 and 27.3 µs after, at a load average near 69 on 32 cores. So a difference of a few percent would not have shown.
- **Tests.** `test_currval_names_the_row_of_a_saved_request_without_a_reply`, `test_currval_names_the_row_of_an_unconfirmed_commit_or_is_undefined`.
