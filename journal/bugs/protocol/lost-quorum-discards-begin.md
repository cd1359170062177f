# A lost quorum discarded a pipelined BEGIN

Found by the independent test of the core. ce991b7 has it too.

**Symptom.** Clients pipelined an `INSERT` and a transfer, with a Sync after each statement, while three storage nodes paused past `commit_timeout`. 12 of 60 transfers saved their credit without their debit.

**Cause.** The input window ended between the Parse and the Execute of the `BEGIN`. `ReplaceOutput` failed that open request too and skipped its Execute, so the later statements autocommitted.

**Fix.** The protocol session remembers that its request has parsed or bound a `BEGIN`. If discarded output, 57014, 53200 or 58000 then fails or skips the Execute, it opens a failed block.
A request that only prepares a `BEGIN` opens none. A `COMMIT AND CHAIN` whose commit fails with one of these codes also leaves a failed block.

**Still open**, from reading the code. A `BEGIN` opens no block if the error precedes its Parse or Bind in the same request, as in PostgreSQL, or if it was prepared by an earlier request that was discarded (26000).

The fix's independent test found two more, which `tests/known_issues/test_interrupted_begin.py` shows. No fix was built for either:

- A cancel request refuses a message of over 1 KiB before the rest arrives, so a `BEGIN` behind a long comment is not recognized. Five load runs saved half of 7 transactions. Waiting for the
  rest would ignore a cancel request while memory is short, and opening a block for every such message would break autocommit clients.
- Since this fix, a request that parses a `BEGIN`, fails, and would have bound another statement gets a failed block. That error saves nothing, so the fix stays.

**Cost.** The first token of a named statement is read at each Parse and Bind, which was not measured. The client has to send `ROLLBACK`.

**Test.** `tests/integration/protocol/test_discarded_begin.py`. It does not cover 57014 and 53200.
