# A test waited for a commit point that the writer could pass

**Found by** CI, once. `QuorumVolumeTest.SendsLogWithoutAFlushRequestAndThenFreesTheBuffer` waited 60 s for the commit point to equal its last append. It did not repeat in 1,041 runs.

**Cause, by reading.** If two members answer an opening late, the writer appends a configuration entry when they return. The commit point then passes the test's LSN. The failed run did not print its commit point, so a lost flush is not excluded.

**Fix.** The test waits for a commit point of at least that LSN. A log that is never sent still fails it.
