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
