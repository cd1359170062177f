# Statements that could not be undone failed although each fits alone

Found by the review of the promises against ce991b7.

**Symptom.** At 1 unit, four procedures, `COPY FROM`s or `FETCH`es each held 5 MB, waited for a lock and then needed 13 MB. One got 40P01 after 10 s. So did a lock's holder that needed its waiter's memory,
and one of two databases on a short host.

**Cause.** Only a rerun or an error freed a waiting statement's memory.

**Fix.** A waiter is swapped out (`src/memory/README.md`). `transactions/queries-deadlock-after-sending-rows.md` had rejected that, because a statement's heap is not separate from shared structures. Its large buffers are:
their owners mark them, and their pages are written to an encrypted spill file, released, and later read back in place. A query that reads a system view also counts as unrepeatable now.

| Option | Verdict |
| --- | --- |
| Track every large `operator new` of the fiber | Some belong to shared structures, which other threads change and free. |
| Map the file over the buffers | It only moves the memory out of the number that the cap bounds. |
| Give up the whole budget, and let the measurement find what stays resident | The rest would be counted twice, so a statement could stop fitting. |
| Always restore before an error leaves the wait | A cancel request would wait for other sessions without a bound. The statement now ends without its handlers after 0.5 s. |
| Swap stacks, and the cursors of idle sessions | Other threads point into a stack. A `COMMIT` would need memory. Not built. |

The first version reserved the swap file's buffer like any other memory. With 400 waiters and the cap full, that wait never ended, and nothing else ran. Swaps now take turns, and draw on the fixed reserve.

**What remains.** A waiter keeps its stack and its small allocations, so hundreds of them leave less room than a statement has alone. At 1 unit, 100 procedures of 24 MB finish, and so do 250 of 16 MB, but 235 of 250 of 24 MB get 40P01. So do a few with an `array_agg`, a hash table or a long text, as the independent test of the fixes of memory showed.
Arena blocks of small allocations were not marked, because they hold pointers that destructors follow, and those would be zero after a discarded swap. An idle cursor is state of its session, as in ce991b7.

In one run of CI, one of ten queries of `pg_locks` got 53200 among 240 other waiters, in `test_hundreds_of_queries_send_rows_then_wait_and_then_grow`. That had another cause (`refusal-before-victims-unwind.md`).
Most of the remainder is fixed in `small-values-and-stacks-deadlock.md`.

**Cost.** A write and a read of the swapped bytes, only where the queue has stood still for 0.5 s. Each large arena allocation links one list node. Speed was not measured.

**Tests.** `tests/integration/memory/test_swapping.py`, and the simulator's `grow_after_lock_waits`.
