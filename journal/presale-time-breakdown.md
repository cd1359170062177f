# Where a presale's time goes

16,834 MiB of data, a hot set of 8,192 MiB, units of 160 MiB, 20,000 sessions and 70,000 transactions/s. One virtual machine with 32 AMD EPYC cores runs the clients, the gateways, the compute and six storage nodes,
which share one disk. The archive is on tmpfs, because the disk has no room for it. **Each column is from one run**, and every run passed all checks.

```sh
bench/run_case.py --data-dir /var/tmp/tusker --up-flag=--node-flag=controller:--pool-mib-per-unit=160 --up-flag=--archive-dir=/dev/shm/archive --breakdown -- \
  onsale --scale full --database sale --data-mib 16384 --hot-mib 8192 --rate 70000 --variant waves --pauses 20,60,120
```

## The baseline, dc6bd3b5

To save time, the automatic run left out the last pause and wave. The control (`--units 64 --pauses 10`) ran two waves afterwards, on the same data.

| | Wave 1, scheduled | After 20 s | After 60 s | After 120 s | Control, wave 1 | Control, wave 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen CPU: % of the wave; s in its worst window | 3.0; 8.0 | 0.5; 0.8 | 4.6; 16 | 15.5; 33 | 5.0; 17 | 3.5; 20 |
| **Latency, ms** | | | | | | |
| p50, p99 | 0.48, 9.5 | 0.41, 5.4 | 0.86, 11 | 3.7, 34 | 0.64, 10 | 0.51, 10 |
| Worst 5-second p99 | **88** | **6.4** | **16** | **47** | **14** | **17** |
| The same in the last 10 s | 4.5 | 6.0 | 8.5 | 43 | 4.4 | 9.2 |
| A commit has its quorum: half, 90%, 99%, all | 2, 4, 16, 256 | 2, 4, 8, 16 | 2, 8, 8, 32 | 8, 16, 16, 32 | 2, 4, 8, 16 | 2, 4, 8, 128 |
| A node's durable write: mean, 99% | 0.59, 4 | 0.72, 4 | 0.84, 4 | 1.67, 8 | 0.61, 4 | 0.61, 4 |
| **Cache** | | | | | | |
| Units | 64 | 37 | 42 | 42 | 64 | 64 |
| The estimate at the end, MiB | 5,056 | 4,480 | 4,544 | 6,336 | 5,056 | 4,992 |
| Misses a second | 640 | 10,200 | 5,800 | 5,800 | 560 | 540 |
| **Active sessions' time, %** | | | | | | |
| Waiting for the quorum | 78 | 61 | 60 | 52 | 69 | 67 |
| Waiting for a worker thread | 18 | 9 | 22 | 36 | 25 | 25 |
| Waiting for a page | 0.9 | 24 | 12 | 8.6 | 0.6 | 2.3 |
| Computing | 3.1 | 7.0 | 5.9 | 1.5 | 5.6 | 5.8 |
| **The machine, %** | | | | | | |
| CPUs in programs, in the kernel, idle | 26, 47, 24 | 29, 53, 17 | 28, 44, 23 | 24, 32, 27 | 25, 44, 25 | 26, 46, 24 |
| The disk is busy | 92 | 96 | 95 | 95 | 91 | 92 |

| Step | Time | Its limit |
| --- | --- | --- |
| Loading, with the constraints | 353 s, or 48 MiB/s | Not measured |
| The schedule's prewarming of 8.2 GiB | 38 s, or 218 MiB/s | 10 s at the target of 800 MiB/s |
| A checkout in the control: p50, p99 | 3.2, 16 ms | 2.5 ms: six round trips of 0.31 ms, and one durable write of 0.61 |
| A seat map in the control: p50, p99 | 0.36, 4.5 ms | 0.31 ms |
| From the last wave to 2 units | 51 s | |

The automatic run took 15,653 unit-seconds until its last wave ended, which is 68% of a fixed 64 units. With the tail of 360 s it took 17,964, or 39%.

The limits are counted as for [the on-sale](onsale-time-breakdown.md), from trivial queries under the same load, so the hardware's own are lower. Shares that are done are upper bounds of buckets that double.
Sending is part of the kernel's time.

### What it shows

- **The estimate is 55 to 60% of the hot set.** It leaves out the tickets and most orders, so the size falls to 37 units when the schedule ends, and every later wave misses 10 to 18 times as often as the control.
- **We had expected the pauses to empty the cache, and they did not.** At 1% of the rate the estimate still swung between 1.4 and 5.3 GiB, and its peaks kept 42 units. So the size depended on the traffic in the pause, and not on the cost of a refill.
- **The tail follows stolen CPU more than misses.** The quietest wave had the most misses and the best p99, and the control missed 10 ms too. One miss in seven transactions cost about 2 ms of p99: 6.0 against 4.4.
- The first wave's worst window has commits of up to 256 ms, and almost no wait for pages. Its cause was not found. The control did not repeat it.
- The disk is over 90% busy with the log alone, and sessions mostly wait for the quorum.

## With the new autoscaler, page store and bulk reads, cbbe1e80

The same commands, on another virtual machine of the same kind, again with one run each. The load produced 15,272 MiB. Both runs passed all checks, without an error or a disconnect.
Many changes lie between the two commits, and this host stole less CPU time, so the lower latencies cannot be attributed to any one of them.

| | Wave 1, scheduled | After 20 s | After 60 s | After 120 s | Control, wave 1 | Control, wave 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen CPU: % of the wave; s in its worst window | 0.2; 0.5 | 0.2; 0.3 | 0.3; 0.7 | 5.2; 15 | 5.7; 21 | 1.9; 3.5 |
| **Latency, ms** | | | | | | |
| p50, p99 | 0.30, 3.6 | 0.29, 3.7 | 0.34, 8.2 | 1.0, 15 | 0.80, 13 | 0.44, 6.4 |
| Worst 5-second p99 | **5.3** | **8.2** | **12** | **23** | **19** | **11** |
| The same in the last 10 s | 3.2 | 3.7 | 4.4 | 8.2 | 5.4 | 7.0 |
| A commit has its quorum: half, 90%, 99%, all | 1, 2, 4, 32 | 1, 2, 8, 32 | 2, 8, 16, 32 | 4, 8, 16, 32 | 2, 4, 8, 32 | 2, 4, 8, 32 |
| A node's durable write: mean, 99% | 0.47, 2 | 0.49, 2 | 0.61, 4 | 0.84, 4 | 0.64, 4 | 0.54, 4 |
| **Cache** | | | | | | |
| Units: before, largest | 64, 64 | 64, 64 | 31, 59 | 32, 64 | 64, 64 | 64, 64 |
| The pool, MiB: before, after | 8,607, 9,188 | 9,190, 9,648 | 4,960, 9,163 | 5,120, 9,511 | 10,007, 10,240 | 10,240, 10,240 |
| The estimate at the end, MiB | 6,784 | 7,872 | 8,832 | 9,344 | 6,528 | 7,616 |
| Misses a second | 540 | 520 | 3,600 | 3,400 | 510 | 460 |
| **Active sessions' time, %** | | | | | | |
| Waiting for the quorum | 73 | 72 | 70 | 62 | 63 | 69 |
| Waiting for a worker thread | 8.7 | 14 | 11 | 25 | 27 | 15 |
| Waiting for a page | 1.2 | 3.5 | 12 | 9.2 | 1.0 | 1.4 |
| Computing | 17 | 11 | 7.1 | 4.0 | 8.6 | 15 |
| **The machine, %** | | | | | | |
| CPUs in programs, in the kernel, idle | 27, 53, 20 | 27, 53, 20 | 29, 53, 18 | 28, 42, 24 | 25, 42, 26 | 27, 48, 22 |
| The disk is busy | 92 | 93 | 94 | 92 | 88 | 91 |

| Step | Time | The baseline | Its limit or target |
| --- | --- | --- | --- |
| Loading, with the constraints | 165 s, or 93 MiB/s | 48 MiB/s | The target is 200 MiB/s |
| The schedule's prewarming, to a pool of 8.4 GiB | 18 s, or 480 MiB/s; 13 s in the control | 218 MiB/s | The target is 800 MiB/s |
| A checkout in the control: p50, p99 | 3.1, 17 ms | 3.2, 16 ms | 2.5 ms: six round trips of 0.31 ms, and one durable write of 0.59 |
| A seat map in the control: p50, p99 | 0.36, 4.9 ms | 0.36, 4.5 ms | 0.31 ms |
| From the last wave to 2 units | 172 s | 51 s | The target is 360 s |
| Unit-seconds until the last wave ends | 19,491, or 85% of a fixed 64 units | 68% | |
| The same with the tail of 360 s | 27,527, or 59.7% | 39% | The target is 60%, with a fifth wave |

### What it shows

- **The target of 10 ms is missed after both long pauses.** The wave after 60 s had almost no stolen CPU, so that miss is ours. The wave after 120 s had about as much as the control's first, which reached 19 ms.
- **The hold keeps 31 or 32 units, not the 39 that the trace predicted.** That is 5 GiB of the 9 that a wave uses. The size is back at 53 units within 2 s of a wave's start.
- **The refill is the tail.** In the wave after 60 s, the first second at the full rate had a p99 of 28 ms, and the next ten had 8 to 14. Then it was 3 to 6 ms. Misses fell from 9,000 a second to 5,000 and 2,000 in steps of 5 s.
  Commits slowed too, from a mean of 1.1 to 1.9 ms, probably because the reads share the one disk with the log.
- **The estimate now covers the hot set,** and the wave after 20 s misses no more than the control. It grows with each wave, as does the data.
- **That costs half as much again as the baseline,** and leaves no margin to hold more than the core. The tail alone takes 8,000 unit-seconds, because the core is held for two more minutes.
- Waves 1 and 2 each have a second with a p99 of 16 to 18 ms, 60 s apart. Its cause was not found.
