# Requests that waited for admission ignored cancel and statement_timeout

Found by the independent test of resizing, and by reading the code.

**Cause.** A session counts as active only once it runs a message. At the transaction gate, and while a long message waits for its budget, it was idle, so it had
no deadline and a cancel request was dropped.

**Fix.** The connection notes the cancel request, and the link checks its queues every 100 ms. The request then leaves its queue, and its first message fails with 57014
without running. A `BEGIN` that the gateway has answered must still run, so such requests leave only while 1.25 MiB of headroom remain.

The first version also refused a `BEGIN` with further requests behind it, which then autocommitted and survived `ROLLBACK`. The independent test of memory found that. A request that may
hold a `BEGIN`, and that another one follows, now runs, and the next one fails if a transaction is then open. Such a request passes the gate, though not the cap.

Marking the session as active instead would need its 2 KB of state, which is what the gate withholds.

**Open.** On a fast machine, the first test's 2,500 transactions fill the whole cap, and the interrupted request still waits: 5 of 6 runs hung. The test is an expected failure.

**Cost.** The timeout counts separately for each of the waits and for the statement. Speed was not measured.

**Tests.** `test_request_that_waits_at_the_transaction_gate_is_interrupted`, `test_long_message_that_waits_for_admission_is_interrupted`. The pipelined `BEGIN` has no
test yet: it was checked with 3,200 clients, of which 1,777 left a row before the fix and none after it.
