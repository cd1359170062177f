# An interruption at the transaction gate hit the wrong message

Found by two independent tests of the gate's interruption.

**Symptoms.** A pipelined `BEGIN` timed out at the gate, and the `INSERT` behind it autocommitted, so its row survived the `ROLLBACK`. After a first fix, that still happened if
the first request was longer than 1 KiB. The error could also go to a `ROLLBACK`, or to nobody.

**Cause.** The first fix ran a whole request if it contained "begin" or "start" and another request had arrived behind it, and failed the next message. The compute sees only the
first KiB of a pipeline. That request also passed the gate with all of its statements, and so did the rest of an interrupted pipeline.

**Fix.** An interrupted turn runs only statements that the lexer recognizes as transaction control, and fails the first other one. A `BEGIN` always opens its block, also at the start of a
refused query string. If nothing follows it, it fails that block itself. The rest of the input queues again, and the next transaction passes the gate as usual.

A third test found that a query string with a leading `BEGIN` could also be interrupted, or get 53200, while its parse waited for memory. It now opens its block too. A syntax error does not, as in PostgreSQL.

**Cost.** A client whose lone `BEGIN` is interrupted has to send `ROLLBACK`.

**Tests.** The first three of `tests/integration/memory/test_exhausted_memory.py`, and `LeadingBeginTest`.
