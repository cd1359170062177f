# A pipelined request's reply waited for a later long request

**Found by** the independent test of the record of clients' requests, for a lock wait, and the review of that fix, for every other long statement.

**How it showed.** A client sent `SELECT 1` and `SELECT pg_sleep(60)`, each with its own Sync, and got the first reply after a minute.

**Cause.** Output left only at the end of a connection's turn, and a turn runs every request that has arrived.

**Fix.** At each boundary that the client has asked for, the turn gives the link a copy of the finished replies, with their own output gate and undo. If the turn is still running 5 ms
later, the link sends them once the gate releases them. Whatever has not left goes back under the turn's gate and undo.

**Option that was rejected.** Ending the turn at each Sync. A connection does not run while its output is held, so each commit of a pipeline would wait for the one before it.

**A regression of the first version,** found by the independent test of the fix: the reply to a failed COPY left while its data was still being skipped. The gateway then sent its next
long request without credit, and the compute, which allowed one such record at a time, closed the session. It now accepts a further one while the session holds at most 49 KiB
beyond its window (`UncreditedRecordsMayOverlapWithinALimit`).

**Cost.** A copy of the replies, and two more locks of the link, for each pipelined request; not measured.

**Tests.** `tests/integration/protocol/test_pipelines_behind_long_statements.py`.
