# Portals and procedures differed from PostgreSQL's

**Found by** the independent test of clients, and that of transactions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `MOVE` on a bound `UPDATE ... RETURNING` committed one row of it, without foreign key checks. | Only Execute completed a write before it paused. | `FETCH` and `MOVE` do too. |
| A `CALL` with a row limit, or a result of 64 KiB, crashed the compute. | Its statement stayed open without a plan. | It ends before its row is sent. |
| An asyncpg cursor showed changes made after its Bind. | The snapshot was taken at Execute. | Bind opens a named query. The unnamed one is opened before another portal runs. |
| A simple `CALL` failed in every session after its result type had changed. | It used another session's cached description. | Only descriptions that do not depend on the catalog are reused there. |
| The second `CALL` of a batch could not commit. | Any earlier statement of a pipeline counted as a block. | Only an explicit block, or a query string of several statements, does. |
| `SET TRANSACTION` failed after a procedure's `COMMIT`. | The next snapshot was taken at once. | The first statement that needs it takes it. |
| JDBC's `CallableStatement` failed with 42883. | It binds `void` for each `OUT` parameter. | A function call drops these, and `CALL` infers their types. |

Opening at Bind first caused a regression, which the independent test of this fix found: a second bound portal made the first one
unable to rerun, and barred every advance. A portal that has not started now does neither.

**Cost.** The Bind of a named query waits for table locks with a stack.

**Tests.** `tests/integration/protocol/test_portals.py`, `tests/differential/scripts/rolled_back_state.sql`.
