# Waiters' small values and stacks left no room for a statement that fits alone

Found by the independent test of the fixes of memory.

**Symptom.** At 1 unit, three procedures with an `array_agg` of 8 MB, or 400 with hardly any state, waited for a lock and then needed 24 MB. Of the 400, 384 got 40P01 and one 53200.

| Cause | Fix |
| --- | --- |
| Only single allocations of 64 KiB were swapped out, because destructors follow pointers in smaller ones. | An arena puts objects with a destructor at the end of a block. The rest of each block of 16 KiB or more is swapped out, whatever it holds. |
| A routine kept the largest charge for formatting buffers, three times the value, until its call ended. | It is released after each statement of the routine. |
| A waiting stack was charged 48 KiB, and used 12 KiB and a page table. | When the queue stands still, a waiter releases the pages below its frames, and their charge. |
| The monitor charged 7 MiB of allocator slack that was not resident. Stacks of 8 MiB lay between the heap's mappings, and jemalloc counts 2 MiB of its radix tree as resident for each GiB of addresses that it uses. | Stacks are mapped in a region of their own. |

The destructors of `src/sql`, `src/transaction` and `src/btree` were read for accesses to arena memory, and their fibers for access to another's arena. None was found.

| Option | Why not |
| --- | --- |
| Admit only as many such statements as the pinned share holds | That is about 100 at 1 unit. The next would wait behind sleepers and lock waiters, perhaps for ever, where it now runs. |
| Page out whole statements, and fault pages back in | A system call on a protected page fails with `EFAULT`, and `userfaultfd` is unavailable in containers. Small heap objects share pages with other sessions'. |
| Charge 16 KiB for every stack | Hundreds that wake at once could grow past the cap before any measurement. |
| Swap out text and syntax trees | The code that fails a request reads them, so a cancel request would have to wait for memory. |

**Result.** All 400 finish. So do six procedures of 28 MB each beside a hash join, a grouping, a window, a recursive query, a sort, an array variable or a `RETURNING` list of 2 to 4 MB, with the results that they have alone.

**What remains.** A waiter keeps about 45 KiB, its text, its plans and the stored rows of its cursors. 400 leave room for a statement of 24 MB, but not of 31 MB.
In the independent test of the core, 25 sessions mix 19 kinds of statement, some of which need 30 MB. In five runs on a loaded machine, 2 to 8% still got 40P01 or 53200. Lock waiters kept up to 5 MB each there, whose owners were not traced.

**Cost.** Lock waiters that cannot be undone poll for a stall, together at most 5,000 times a second. Speed was not measured.

**Tests.** `test_swapping.py`.
