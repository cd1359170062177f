# psycopg's `executemany` got 26000 for good after the server had failed its Parse

Found by the independent test of the fix for [refused writes](refused-write-keeps-session-state.md).

- **Symptom.** After a lost quorum, a crash or a timeout in a queue had failed one `executemany` in autocommit, every later one with that statement got 26000 on that connection.
- **Cause.** psycopg 3.1's pipeline caches the statement's name when it sends the Parse, and keeps it after an error. PostgreSQL fails a valid Parse only while it waits for a lock, and Tusker in many more cases.
- **Fix.** The session keeps the text and the declared types under that name, and prepares them at the first Bind or Describe. A new Parse of the name replaces them, since other drivers send one. Such an entry is an
  ordinary named statement of another kind, so moves and crashes carry it.
- **Missed first,** and found by the independent review of the changed tests: a replica described the statement anew for each read, so its result type changed after a migration without 0A000. The writer now runs the first Bind.
- **Rejected.** Answering the Parse as a success: a refused request would have to be planned, which is what shedding load avoids, and a discarded one may describe a table that is not durable.
  A table beside the session, like that of lost `BEGIN` names: it would need its own place in both images.
- **Cost.** A Bind can succeed where PostgreSQL gives 26000. Each such failure sends the session's whole state to its gateway. A driver that never uses the name again leaves about 1 KiB for each, within the manual's limits.
  A compute of 0.2.0 that resumes such a session takes the entry for a prepared statement without a description.
- **Tests.** `test_executemany_works_again_after_its_reply_was_discarded`, `test_failed_parse_can_be_bound_after_a_crash_and_a_move`, `StatementWhoseParseTheServerHasFailedCanBeBoundOrParsedAgain`, `FailedParsesOfASessionAreLimited`,
  `test_a_statement_whose_parse_was_canceled_keeps_its_result_type`.
