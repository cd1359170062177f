# Three commit stalls that were each seen once (open)

**Found by** measurements on separate machines and of the baseline. None has a test, because none has repeated.

| Stall | Attempt | Result |
| --- | --- | --- |
| 52 commits over 1 s [after etcd restarted empty](../../separate-machines.md), with 1,200 databases | The same fault three times, with 13 databases that each committed about 80 times a second | The slowest of 32,293 commits took 30 ms, and 25 ms without the fault. |
| Every commit took 1.04 s [under a long purge](../../purge-backpressure.md) | Four updates of 300,000 indexed rows under an old snapshot, then its end | The slowest commit took 124 ms during the updates, and 31 ms in the 25 s after. |
| 5.6 s [with idle storage nodes](../../baseline.md#the-worst-window) | None of its own. The runs above kept their data in memory, which leaves out the suspected disk. | No stall in about 90,000 commits. |

The attempts ran on one machine, and were far smaller than the original runs, so they exclude nothing at that scale.

**Likely causes.** The second matches `PurgeWorker::WaitIfOverloaded`, which holds a writer for at most 1 s by design. Its threshold has been raised since, and the attempt was not built to reach it.
For the third, a node now logs each journal write that takes over 200 ms, which would show a slow disk.
