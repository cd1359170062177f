# A failed `BEGIN` hung a postgres.js pool, or ended its session

Found by the independent test of clients, and by the independent history check.

- **Symptom.** After a lost quorum or overload, connections of postgres.js stayed reserved for ever. With cancel requests, sessions ended with FATAL 57014 or 58000.
- **Cause.** A `BEGIN` failed with the request before it, or expired in the queue, and left a failed block. postgres.js sends no `ROLLBACK` after that. A `BEGIN` that the gateway had answered could not report an error
  at all, and its FATAL became 58000 if the read lease was lost too.
- **Fix.** A `BEGIN` at the end of the input waits until the earlier replies have left. One that is canceled or expires succeeds, and leaves a failed block that reports the status `T`. Its first statement gets the error.
- **Rejected.** Just running an expired `BEGIN`: each would pass the transaction gate, and keep the memory of an open block.
- **Remains.** A `BEGIN` with further requests behind it still fails if their common output is discarded. Its client has not waited for the reply.
- **Cost.** None measured. That `BEGIN`'s reply waited for the earlier ones before too.
- **Tests.** `test_begin_behind_a_discarded_reply_succeeds`, `test_cleanup_statements_do_not_expire`, `test_interrupted_begin_does_not_let_its_pipeline_autocommit`.
