# A double free in a loop's task queue

**Found by** `test_stalled_clients_delay_nobody`, which crashed the compute in about one run of 1,000.

**Cause.** The queue's `push_back` allocated. The allocation guard measured the process, found a shortage and woke a fiber, which posted to the same vector.

**Fix.** The guard skips allocations under a lock. The loop's three queues have none, so they grow inside a `NonReentrantScope`, which counts as one.

**Attempts that failed.** 200 runs under ASan and 40 under TSan were clean, because those builds have no guard. A build that compared the size of each `operator delete` with jemalloc's found it.

**Cost.** Not measured.

**Test.** `SystemLoopTest.TaskQueuesGrowAsIfUnderALock`.
