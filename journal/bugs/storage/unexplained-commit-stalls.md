
## Second attempt, with `tusker_slow_commits`

One machine of 32 cores, at a load average of 44 to 129 from other work. Three databases each committed about 150 times a second, half of the clients with 20 KB of rows, beside 20 to 100 idle ones. Stolen CPU time was not recorded.

| Case | Data on | Slowest commit | Where the time went |
| --- | --- | --- | --- |
| No fault | tmpfs | 20 and 68 ms | |
| etcd and the controller restart empty, twice | tmpfs | 33 and 11 ms | |
| A zone returns from a pause or a kill of 20 s, twice each | tmpfs | 17 to 22 ms | |
| The storage nodes and the controller go from 0.2.0 to this code, one at a time | tmpfs | 8 to 19 ms | |
| No fault | The shared disk | 247 ms | Not queried |
| A zone is down, twice | The shared disk | 473 and 847 ms | `journal_write_ms` of 455 to 780 in five of the six slowest commits |
| A zone returns | The shared disk | 870 ms | `journal_write_ms` 601, `transfer_ms` 265 |
| A zone returns, and the next one is killed at once | The shared disk | 1,076 ms | `transfer_ms` up to 858, and `node_wait_ms` up to 383 with the reason `gap` |

The agents were restarted with `tusker node stop`, which ends their computes, so the run does not cover the upgrade of a running compute.

**The long purge is reproduced.** 200 clients each updated an indexed column of ten rows, in a table of 200,000 rows at a fixed 2 units, for 120 s on tmpfs. After 45 s the wait event `Purge` appeared, and then led in three of the four later periods of 15 s.
Throughput fell from 1,900 to between 485 and 776 transactions/s, the median rose from 103 to 442 ms, and the slowest took 910 ms. No flush of the log took over 32 ms.
So that stall is the [backpressure](../../purge-backpressure.md) of a purge that cannot keep up. Each client then gets one share of the purge's rate, and 1 s is the wait's limit. Without the wait, undo grows without a bound, so it stays. The manual now describes it.

**The others.** Commits slowed by a factor of 12 to 50 only when the nodes shared a busy disk, and the view then named the journal's writes. That fits the stall with idle storage nodes, but does not prove its cause.
A node that stops before the previous one is `current` adds a wait for the gap, which fits the stall in a rolling upgrade. The stall after etcd restarted empty, and that of a returning zone, were seen with over 1,000 databases on separate machines,
and did not repeat at this scale. No wait that is a defect was found.
