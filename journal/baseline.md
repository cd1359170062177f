# Baseline

The first full-scale on-sale that ran to its end: one run of commit `66c7c460339b77daa1d8b15ca24d4b261cbe2706`, tagged
`baseline`.

```sh
tusker up --compute-cpus 0-15 --storage-cpus 16-21
taskset -c 22-31 tusker bench onsale --scale full --report baseline.html
```

The machine has 32 AMD EPYC cores, 125 GiB of memory, and one virtual disk for all six storage nodes. It was not quiet.
Compilers were held off from the ramp to the decay, but other test clusters were running and writing to the same disk, and the
load average was 19 to 22 when it was looked at, of which this run is about 12. This commit's data set is 3.4 GB at the start,
short of the 4 GB that later commits load.

![The timeline of the run](baseline.svg)

| Figure | Value | Target |
| --- | --- | --- |
| p99 in the worst 5-second window | **1,966 ms**, from second 82 | 10 ms |
| p99 of the whole peak | 13.1 ms | |
| p99 of single seconds of the peak: best, median, worst | 4.4, 10.0, 96 ms | |
| Reads: p50, p99 | 0.42, 7.8 ms | |
| Writes: p50, p99 | 2.9, 111 ms | |
| Rate and sessions at the peak | 40,001 transactions/s, 20,000 sessions, all of which took part | 40,000 and 20,000 |
| Closed connections, failed transactions | 0, 0 | 0, 0 |
| Units: idle, largest, final | 3, 42, 1 | |
| Unit-seconds | 13,051 | |
| From the end of the load to 2 units | **130 s** | 120 s |
| Hit rate at the peak | 99.90% | |
| Memory, as a share of the cap | at most 89.6% | 100% |
| CPU over 5 s, as a share of the units | at most 76% | 110% |
| Cores at the peak: compute, gateways, storage, clients | 3.2, 3.1, 2.2, 3.8 | |
| Holds that got seats, checkouts that sold some | 99.8%, 100.0% | 80% |
| Loading the data | 56 s | |

Every check passed: no seat was sold twice, the counters match the tickets, 535,723 lookups saw the session's own order, and the
900,032 stored orders are exactly the acknowledged ones.

## The worst window

From second 82 to 88, writes took up to 5.6 s while reads mostly took tens of milliseconds, and the storage tier's CPU fell from 1.5 to
0.3 cores. So the storage nodes were waiting, most likely for the shared disk; no trace of the disk was taken. The backlog then made the
autoscaler double the size from 21 to 42 units, and it stayed near that for the rest of the sale.

## The attempt before it

An earlier run never finished its final check. Statistics predated the 900,000 new orders, so the planner estimated one row on each side
of a join and rescanned a materialized input for every outer row. Ranges are now measured in the live tree, and such an input is hashed.

## The same run on commit `da9f80e`

One run on the same machine, with no other load until late in the decay. Against the baseline, the
stall of the ramp did not recur (p99 of the ramp from 410 to 20 ms), unit-seconds fell from 13,051 to 10,185, and the shrink came after 73 s
instead of 130. The peak was not better: its p99 went from 13.1 to 15.1 ms, and the median of its seconds from about 0.5 to about 1.2 ms at p50.

The first guess was the change from two links for each gateway to one. So the two commits ran alternately, with `onsale --variant peak-only --rate
30000 --sessions 1000 --processes 8` at small scale, recording the CPU time that the host stole during each run:

| Commit | Stolen CPU seconds | Read p50, ms | Write p50, ms | p99 of the peak, ms |
| --- | --- | --- | --- | --- |
| `baseline` | 34 | 0.54 | 3.8 | 10.2 |
| `88941fa` | 70 | 0.96 | 6.1 | 17.9 |
| `baseline` | 38 | 0.56 | 3.9 | 10.5 |
| `88941fa` | 58 | 0.72 | 4.9 | 14.1 |
| `baseline` | 77 | 0.93 | 6.1 | 15.1 |
| `88941fa` | 66 | 0.86 | 5.6 | 16.4 |

Latency follows the stolen time on both commits, so this machine cannot tell them apart. The later commit was slower in two pairs of three, and
more wake-ups would also raise the stolen time, so a regression is not excluded. It takes a machine with steady CPUs.
