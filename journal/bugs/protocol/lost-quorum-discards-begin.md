# A lost quorum discarded a pipelined BEGIN

Found by the independent test of the core. ce991b7 has it too.

**Symptom.** Clients pipelined an `INSERT` and a transfer, with a Sync after each statement, while three storage nodes paused past `commit_timeout`. 12 of 60 transfers saved their credit without their debit.

**Cause.** The input window ended between the Parse and the Execute of the `BEGIN`. `ReplaceOutput` failed that open request too and skipped its Execute, so the later statements autocommitted.

**Fix.** The protocol session remembers that its request has parsed or bound a `BEGIN`. If discarded output, 57014, 53200 or 58000 then fails or skips the Execute, it opens a failed block.
A request that only prepares a `BEGIN` opens none. A `COMMIT AND CHAIN` whose commit fails with one of these codes also leaves a failed block.

That left other discarded messages unclassified. [One path for failed requests](../../failed-requests.md) has replaced it.

**Cost.** The first token of a named statement is read at each Parse and Bind, which was not measured. The client has to send `ROLLBACK`.

**Test.** `tests/integration/protocol/test_discarded_begin.py`. It does not cover 57014 and 53200.
