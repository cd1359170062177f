# A canceled BEGIN opened no block if its Execute arrived later

Found by the independent test of the core. ce991b7 does not have it: it came with the interruption of queued requests.

**Symptom.** A client pipelined `BEGIN`, `INSERT` and `ROLLBACK`. If the Execute of the `BEGIN` came in a later packet than its Bind, and a cancel request arrived while it was queued,
it got 57014 without a block. The `INSERT` then autocommitted: 6 rows in 3,495 blocks.

**Cause.** An [interrupted turn](interrupted-begin-autocommits.md) recognized transaction control only by a Query, Parse or Bind message of the same turn.

**Fix.** A turn that begins with Describe or Execute classifies the statement or portal that the message names. That includes `COMMIT` and `ROLLBACK`, which have no test of this.

**Cost.** None outside interrupted turns.

**Test.** `test_interrupted_begin_opens_its_block_if_execute_arrives_later` failed 4 of 4 runs without the fix, and passed 10 of 10 with it.
