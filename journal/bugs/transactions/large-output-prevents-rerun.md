# Large results and cursors got 40001 for conflicts that a rerun resolves

**Found by** a review of the exceptions in `docs/promises.md`, and by leads of the independent test of sessions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A locking query or a function call got 40001 after 64 KiB of results. | Rows that have been sent cannot be taken back. | Before its first output, such a query computes the requested rows into a spill file, and can run again meanwhile. |
| So did the first `FETCH`, and a holdable cursor's query. | A cursor was never run again. | It is reopened until it has returned a row. |
| A holdable cursor's error came at `DECLARE`. | Its rows are computed there. | The error is kept for the `FETCH` that reaches it, or the `COMMIT`. |
| A paused cursor could evaluate a stable function under earlier settings. | It read ahead unless a function was volatile. | It reads ahead only past immutable functions, or below a sort. |

**What remains.** A conflict after rows have left, beyond a row limit, after 1 MiB of notices or without room to spill. A rerun would show the client two snapshots, and holding
everything back would be unbounded.

**Cost.** The first row of such a query comes only when all have been computed. Not measured.

**Tests.** `tests/isolation/test_large_output_reruns.py` and `scripts/cursor_reruns.txt`. A spill file without room has the expected failure `test_locking_read_without_room_to_spill_gets_no_conflict`. The read-ahead has no test of its own.
