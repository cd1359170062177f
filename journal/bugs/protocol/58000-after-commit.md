# 58000 followed a saved commit of the same request

**Found by** the independent test of transactions.

**Symptom.** A procedure committed, and its next write met a lost quorum. `CALL` failed with 58000, so a client that retried repeated the saved work.

**Cause.** Only held output that included a commit was turned into 08007. A commit that was already durable counted for nothing.

**Fix.** The session remembers a commit until `ReadyForQuery`, or until an Execute message has reported it. Meanwhile 58000 becomes
08007, both as a statement's error and for discarded output. That also covers a query string with several transactions.

**Cost.** None.

**Test.** `test_procedure_that_has_committed_does_not_get_58000`.
