# After a lost quorum, a JDBC connection read the replies of earlier requests

Found by the independent test of the record of clients' requests. 0.2.0 has it too.

**Symptom.** With `autosave`, a connection stayed one reply behind after a lost quorum. `INSERT ... RETURNING` gave another transaction's id, and saved transactions raised exceptions.

**Cause.** JDBC sends `BEGIN` as extended messages, its `SAVEPOINT` as a Query, then the statement, and one Sync. Discarded output was replaced by an error and a ReadyForQuery for each ReadyForQuery that it had.
But the first error stood in the place of a reply to an extended message. That skips everything up to the Sync, so the driver expects no ReadyForQuery for the Query.

**Fix.** The replies to extended messages leave before a Query that follows them without a Sync runs or is refused. If they are discarded, the session skips to the Sync as after any such error, with the Query among the skipped messages.
Otherwise an error belongs to the Query. A cancel request or timeout that is pending at that point is kept for the next turn.

**Other paths.** After a crash the lost messages go through the same state machine, which skips the Query. A replica takes no request with a Query behind other messages. The gateway's list of unanswered messages already skipped to the Sync.
The random pipelines now have such requests, and found nothing else.

**Rejected.** Merging the discarded replies up to the next Sync's. The output does not show which ReadyForQuery answers a Query, and a Query that has run could not be classified again for a Sync that is still to come.

**A regression,** found by the independent test of this fix. In `Query, Close, Query`, the Close's reply was discarded with the first Query's, and the session skipped to a Sync that never came.
That test also found an older case: after a flushed `COMMIT`, `Close, Sync` got 58000 with the next request. The reply to a Close that a Query may follow now shares no output with an earlier request, and a Close ends an answered request as no output does.
The first version ended the batch before every Close after a ReadyForQuery. The next test found that 300 pipelined inserts with a Close each then took 400 to 800 ms and not 10, because each waited for its own commit.

**Still open.** The new turn forgets the time for which the request was queued, so under overload such a request's statement can take twice its `statement_timeout`: 5.3 s of 3 s after a queue of 2.3 s.
And a client that sends `Execute, Sync` of a `COPY` and its data without waiting gets no ReadyForQuery for that first Sync if the replies are discarded, as in 0.2.0. Only the second has an expected failure.
The last independent test found that the narrower rule for a Close does not look past a Flush, so `Query, Close, Flush, Query` still skips to a Sync: 102 of 992 raw pipelines. That regression has an expected failure too. `MustFlushBefore` has to skip Flush messages.

**Cost.** One more turn and link record for such a request, which for JDBC with `autosave` is the first statement of each transaction. No further round trip. Not measured.

**Tests.** `test_query_amid_extended_messages_is_answered_as_its_client_expects`, and `PipelineTest` with the mutation `batch_query_with_extended_replies`.
