# `db sessions` showed a waiting request without its query

Found by the independent test of the operator's tools.

**Causes.** The text came from the session, which has none before a request's first turn. A request that had been returned to the gateway counted as waiting for a worker.

**Fix.** The list reads the text from the connection's queued input. A returned request is `Memory:Admission`. Its text is in the gateway, and so is still not shown, nor is that of a request that only binds a statement.

**Test.** `test_request_that_waits_for_admission_is_listed_with_its_query` in `test_exhausted_memory.py`.
