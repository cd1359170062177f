# A hung archive blocked failover

**Found by** the independent test of the operator's tools.

**Symptom.** The archive's file server was paused. After 32 calls of `db status`, `db create` and `db password` timed out, and no database failed over until the archive returned.

**Cause.** Each call left a thread of the process's one pool for blocking calls in the kernel. Password hashing needs that pool, and holds the database's lock meanwhile. By the
code, a storage node shared the pool and its `io_uring` between the archive and its own files in the same way, and closed archive files on a loop.

**Fix.** The archive's files go through `io::GetRemoteDisk`, which has its own threads, uses no ring, and also closes files and reads their sizes on those threads.

**Cost.** Up to 32 more threads, and a thread switch for each read or write of the archive. Not measured.

**Test.** `ObjectStoreTest.AHungArchiveDoesNotDelayLocalFiles`.
