# When the writer releases a batch

## Problem

Each batch costs the writer six sends and about six receives, and that CPU time counts toward the database's size. Fewer
batches cost latency. The first rule allowed three uncommitted batches.

## Options

`volume_benchmark --benchmark_filter=Batching`: 10,000 commits/s for 2 s, open loop, six nodes on one disk, on a quiet 32-core
machine. Three runs, at commit 41c7ac2.

| Rule | Commit p50, ms | Commit p99, ms | Cores of the volume's thread |
| --- | --- | --- | --- |
| No limit | 0.79-0.83 | 4.0-5.6 | 0.85-0.87 |
| Three in flight | 0.90-0.95 | 5.5-7.0 | 0.58-0.62 |
| One in flight | 1.00-1.02 | 4.3-5.5 | 0.34-0.36 |
| At once if none is in flight, else 250 µs after the last | 0.92-0.99 | 4.7-7.4 | 0.57-0.60 |
| The same with 500 µs | 0.93-0.99 | 4.5-7.4 | 0.38-0.40 |
| The same with 1 ms | 0.89-0.97 | 4.6-5.3 | 0.35-0.38 |

The rule with 500 µs was chosen. It costs a third less CPU than three in flight at about the same median. One in flight is as
cheap, but across zones it would make a commit wait for half of a round trip more; that was reasoned, not measured. The interval
and the limit are in `QuorumVolumeOptions`.

## An interval that follows the size

Under 32 clients on one row, the 500 µs were a quarter of a commit ([commit-latency.md](commit-latency.md)). A large database can
afford more batches, so the interval is now the shortest, from 100 to 500 µs, at which batches take a tenth of the CPU limit.

## Wrong guesses

- We expected three in flight to be slower than one, because two of the three leave early and nearly empty. It was 0.1 ms
  faster, and only more expensive.
- The p99 does not depend on the rule. These runs use a new cluster, whose nodes were prewriting journal segments at full speed.
- On the shared development machine the same setting gave a p99 from 11 to 57 ms, and no ranking could be read from it.
