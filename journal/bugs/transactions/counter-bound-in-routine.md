# A routine's read of a counter oversold it

**Found by** the independent test of transactions.

**Symptom.** Two transactions ran `UPDATE sections SET sold = sold + 1 WHERE id = 7 AND count_free_seats(id) >= 1` for the last seat, and both succeeded.

**Cause.** The analysis excluded subqueries and volatile functions, and took every other expression without a counter column to be independent of the counters. A stable routine can run the same query.

**Fix.** An update is no increment if it or a `CHECK` calls a routine, whatever its declared volatility. An SQL function whose body is one expression without a subquery or routine is judged by that body.

**Other analyses.** Each use of volatility in the binder, planner, executor and session was read for the same assumption.

| Analysis | Why a routine's reads are safe there |
| --- | --- |
| Early replies, batched inserts, read-ahead, replicas, constant folding, planning-time estimates | They already exclude every routine. |
| The recheck without a rerun | It counts the statement's recorded reads, which include a routine's. |
| Cached values, pushdown, index bounds, merged subqueries | A routine that is not volatile reads the statement's snapshot, so it gives the same result wherever it runs. |
| Spilling rows before output, streaming slots, held cursors | They ask for effects and waits, not reads. |

**Cost.** Such an update takes the row lock.

**Tests.** `bound-in-*` and `amount-from-function` in `tests/isolation/scripts/counters.txt`.
