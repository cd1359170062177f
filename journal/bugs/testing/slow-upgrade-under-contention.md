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

It failed again in a later run of CI, with 66 s. The first `db verify` had taken 27 s, and other timing tests were 20 s slower too.

| Beside it | Writes to the disk | First `db verify` | Whole upgrade |
| --- | --- | --- | --- |
| Only the other upgrades, four runs | Not noted | 2.9 to 3.5 s | 30 to 31 s |
| All timing tests, two runs | 1.1 to 1.3 GB/s for 15 s, at the start | 17.7 and 3.8 s | 48 and 29 s |
| Eight `dd` processes for 28 s, with half of the CPU idle, two runs | 1.2 to 1.4 GB/s | 15.5 and 5.7 s | 49 and 43 s |

**Cause.** The timing tests are meant for an idle machine, but eight of them start together and saturate the disk. A comparison reads every page of six copies from it. The first failure's steps were not timed, so its cause is inferred.

**Fix.** `scripts/test.sh` runs the timed upgrades before the other timing tests. The test, its load and its limit are unchanged.

**Cost.** One more phase of CI, of about 90 s.
