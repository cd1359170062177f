# The upgrade with faults took longer than its 60 s

**Found by** CI, in one run of 78 s with 677 s of stolen CPU. It passed when it was repeated, and nobody knew which step had been slow.

**What was measured.** The test now prints each step. All runs were on one machine with 32 cores, beside builds and other clusters:

| Runs | Load average | Stolen CPU | Storage nodes | Whole upgrade |
| --- | --- | --- | --- | --- |
| One, alone | About 55 | Not noted | 21 s | 33 s |
| Two, beside the two without faults | Up to 200 | Not noted | 33 and 35 s | 48 and 50 s |
| Two, beside all timing tests | About 80 | 4 and 26 s | 52 and 96 s | 65 and 108 s |

The storage phase restarts a node ten times, rebuilds two copies, and compares all six copies four times. In the first three runs no step stood out: a restart took 1.4 to 4.7 s, and a comparison 2.0 to 5.6 s.
The last two runs were made before those steps were timed. No transaction failed in any run.

**Conclusion.** The duration follows the contention for the machine, and no wait in the product was found. That is not a proof for the two slowest runs. The limit is unchanged, and the test runs first and alone in CI.
