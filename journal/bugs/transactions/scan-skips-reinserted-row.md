# Scans skipped a committed row whose key had been deleted

**Found by** the independent test of the core, with plain SQL and no fault. Under an old snapshot, a thousand rows were deleted, and one key was inserted again beside a scan. Later scans
lacked that row, although a lookup found it. A table rewrite then dropped it for good.

**Cause.** Scans share ranges of deleted entries, which later scans jump over. A scan reads an entry and reports it afterwards. If the key came back in between, the range had just shrunk to end
at that key. The scan joined the range there, under its new version, and its next report extended the range over the live key.

**Fix.** A run joins a range only below its upper bound, so it reads every entry that it adds during the version that it extends.

**Cost.** None.

**Tests.** `DeadRangesCacheTest.KeyThatIsInsertedBetweenItsReadAndItsReportStaysOutside`. `NoInterleavingHidesALiveKey` interleaves three scans with inserts, step by step. It fails without the fix
at its 236th seed, and passed 100,000 seeds with it.
