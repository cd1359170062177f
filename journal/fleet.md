# The fleet

All figures are from the 32-core development machine while it was also compiling and running other tests, at a load average of 30 to 150.
Memory and idle CPU hardly depend on that. Times and latencies do, and are single runs unless a range is given.

`tusker bench fleet --scale full --variant cold-start --time-scale 0.5`, on commit `9356e0a`:

| Figure | Measured | Goal |
| --- | --- | --- |
| Creating 3,000 databases, each with an open session | 17.6 s | 2 minutes |
| Proportional set size of a compute: mean, largest | 2.7, 3.6 MiB | 8 MiB |
| CPU of the whole idle cluster, 20 to 40 s after the load | 0.56 cores, of which storage 0.49 and computes 0.00 | 1 core |
| First query after that idle time, p99 | 6.5 ms | 10 ms |
| The next round of queries, p99 | 13.6 ms; a build had started | |
| `ALTER TABLE` and `UPDATE` on all of them, 32 at a time | 12 s | |
| Cold start of all of them | **74 s** | 60 s |

The variant with an on-sale beside the fleet has not been run at full scale.

## A cold start collapses under load

| Agent | Result |
| --- | --- |
| Starts all 3,000 computes at once | Not finished after 120 s, at a load average of 70. Storage nodes looked unreachable, because openings timed out and were repeated. |
| 64 at a time, and a slot expires after 3 s | 13 s in one run, on databases that had long been idle. Not finished after 120 s in another, just after they had all been written to, at a load average of 100 to 150. |
| The same, with slots of 15 s | 74 s, just after the writes, at a load average of 50. The disk filled up during this run. |

The difference between the idle and the freshly written case is not explained. In the first failed run, storage nodes logged page copies
for volumes whose last writes they had missed.

Stopping 3,000 computes once hung: the launcher waited for a pid that another process had taken since. It now compares start times.

## Moves

Ten moves of an idle database, with one client querying every 2 ms, paused it for 31 to 34 ms. The first commit after its host was killed came
after 3.3 to 3.6 s in three runs, of which 2.5 s is the heartbeat timeout and about 1 s the old writer's read lease.

Session images go through the gateways, not the controller, so 20,000 of them cost no etcd write and the gateway needs no knowledge of their
contents. That leaves a race: with several gateways, a new session could take an advisory lock before its holder has been restored. The old
compute therefore counts the sessions that hold locks, and the new one starts no transaction until that many are back. One that comes more than
3 s late is closed, since its lock may have been free in between. The alternative, passing all images through the agent before the new compute
serves, was not built.

## Not built

- A database at one unit holds no grant, so the budget does not count what 3,000 of them use when they all wake.
- A host that is short asks neighbors to shrink, but does not move them.
- Gateways do not share their time fairly among databases.
- Unit-seconds and stored bytes are not kept across restarts for billing.
