# The quota and the disk share lapsed after a restart of the compute

**Found by** the independent test of storage: 80 MiB were accepted under a quota of 10.

**Cause.** The free list's length is not stored, so the pages in use were unknown until that list was empty.

**Fix.** While the count is unknown, the allocated pages are its upper bound. If that exceeds a limit, the statement walks the free list once, without holding up other writers.
A stored count was rejected: existing volumes lack it, and a compute of the previous release would leave it stale.

**Cost.** Such a statement reads one page for each 16 MiB of free pages, and one for each large value in the list. Not measured.

**Test.** `BufferPoolTest.TheQuotaHoldsAfterACrashWhileTheFreeListLasts`.
