# Open transactions filled the cap, and requests ignored cancel and timeouts

Found by `test_request_that_waits_at_the_transaction_gate_is_interrupted` on a quiet machine, and by reading the code.

**Symptoms.** 2,500 transactions with cursors filled the whole cap at 1 unit. Another request then ignored `statement_timeout`, and a `COMMIT` waited too. A request that
waited only for a stack ignored a cancel request.

**Causes.**

- The gate admitted the whole burst with 4 KiB for each, before any had run. Each then took over 20 KiB.
- Statements that waited for that memory held the last stacks, so nothing that would free it could start.
- Nothing looked at the requests in a worker's queue or in a link's queue for short recalls.
- The first reservations of a message had neither an interruption scope nor a deadline.
- A failed block kept 2 KB, so an interrupted request with a `BEGIN` was left waiting once memory was low.

**Fix.** The gate checks again when a first turn starts. Transactions can still grow later, so the end of a transaction and an interrupted request are *urgent*
(src/memory/README.md): they are found in every queue, and have stacks and memory of their own. A failed block without savepoints releases its `ActiveSession`.
At first that also dropped an unnamed portal that was bound to `ROLLBACK`, which a differential test of pipelines found.

**Cost.** Each Query, Parse and Bind reads its statement's first word, and each transaction checks the capacity once more. Speed was not measured.

**Tests.** `tests/integration/memory/test_exhausted_memory.py`, and the test above without its mark.
