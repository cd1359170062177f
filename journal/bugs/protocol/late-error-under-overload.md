# The 58000 of a lost quorum came late under overload

Found by the history checker with an on-sale of 6,000 sessions.

**Symptom.** `python3 -m history run --seconds 150 --round-seconds 50 --seed 506 --faults lose_quorum_past_timeout --onsale-rate 3000 --onsale-sessions 6000`, with the
resizer's sizes limited to 1 to 3 units, on a busy machine. In six outages, ce991b7 had 8 replies later than 3 s after their request. Behind 1,000 long reads at 1 unit, an `INSERT` had no reply after 60 s.

**Cause.** A write learned of the lost quorum only when it ran, and it queued for CPU and for a stack like any read. So did the error that replaces an expired reply.

**Fix.** An expired reply is an urgent turn. While the quorum is lost, a worker that has been overloaded for 200 ms, and each queue for memory, looks at the text of its requests (`compute/write_classifier.h`):

- `INSERT`, `UPDATE` and `DELETE`, also in `WITH`, fail with 58000 without running. That keeps the errors quick when the writers themselves are the overload.
- Utility statements, locking queries and calls of routines may write. They go ahead of the reads, and run as usual.
- Reads get 200 ms between two batches of errors, so writers that retry at once cannot starve them.

Behind the 1,000 reads, five kinds of write then failed within 0.05 s.

**Rejected.** Refusing every modification before it runs would fail an `UPDATE` that changes no row, also on an idle compute. Failing every request that has waited would abort reads.

**Cost.** During an outage and under overload, a queued modification gets 58000 even if it would have changed no row, or had an error of its own. A write that only a view's function makes queues like a read, and
so does a routine's call while it waits at the transaction gate. Outside an outage, the cost is one load after each time slice of backlog, and lexing the input that goes back to the gateway.

**Test.** `tests/integration/protocol/test_lost_quorum_under_overload.py`.
