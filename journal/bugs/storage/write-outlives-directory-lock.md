# A killed node's write could land after its successor had started

**Found by** a review of the code. It was not reproduced, which needs a device that delays writes.

**Cause.** The kernel ends a process's io_uring requests in the background, after it has released the lock on the data directory.

**Fix.** Each file that is opened for direct I/O holds a shared `flock`. A request in flight keeps its file open, and so that lock. A start waits for an exclusive lock on each file.

**Cost.** A start opens each file once more.

**Test.** `test_a_node_waits_for_the_writes_of_its_predecessor`, in which the test holds the lock.
