# Growing from cold

## Problem

A database at 1 unit has 32 MiB cached when the peak arrives. Its misses all go to storage at once, and its CPU limit is a
sixteenth of what it needs.

## Design

- While there is work the autoscaler runs every 100 ms, and within 10 ms of a memory shortage or a draining CPU burst.
- Misses on one page share a read, and reads in flight are bounded at a quarter of the pool.
- Chunks are faulted in on the background thread, up to an eighth of the pool ahead.
- The hot page list is loaded into unused frames, and only while fewer than 64 reads are in flight.

## Results

`tusker bench growth --scale full` on a 32-core machine, a step to 40,000 transactions/s on 20,000 sessions:

| Variant | First second: hit rate | First second: p99 (ms) | Seconds until p99 stays under 10 ms | Misses in 3 s (thousands) |
| --- | --- | --- | --- | --- |
| Unannounced | 96.3 / 96.7 / 96.7 | 21 / 18 / 53 | 1 / 1 / 1 | 30 / 28 / 28 |
| `step-naive`: no prewarming, prefaulting, merging or read-ahead (one run) | 96.9 | 233 | 5 | 37 |
| Scheduled, with prewarm queries (two runs) | 99.9 / 99.9 | 6.1 / 6.5 | 0 / 0 | 1.4 / 1.3 |

The first run after loading the data, which was a warm-up on a busy machine, had a first second of 115 ms.

## What each mechanism gains

The on-sale sells new sections in each run, so `--variant return` repeats a load instead: 30,000 point operations a second on a
300 MiB hot set in 1 GiB, from a database that was cooled to 1 unit. An 8-core virtual machine, three alternating runs, over the
first 3 s:

| Turned off | Misses (thousands) | p99 (ms) | Seconds until p99 stays under 10 ms |
| --- | --- | --- | --- |
| Nothing | 15.1 / 14.6 / 14.5 | 5.8 / 3.9 / 4.7 | 0 / 0 / 0 |
| `prewarm` | 21.6 / 21.8 / 21.5 | 6.3 / 5.1 / 6.7 | 0 / 0 / 0 |
| `prefault` | 14.1 / 14.1 / 14.3 | 9.7 / 10.8 / 10.2 | 1 / 4 / 1 |
| `merge_misses` | 14.3 / 14.5 / 14.5 | 3.8 / 7.6 / 4.4 | 0 / 0 / 0 |
| All three | 21.6 / 21.7 / 21.7 | 10.8 / 9.2 / 10.0 | 2 / 1 / 1 |

On another such machine the naive policy missed the 3 s target in both of two runs, with 5 s. `read_ahead` does nothing for point
reads. It cuts a cold scan of 400 MB from 5.4 / 6.5 / 5.2 s to 0.83 / 0.54 / 0.54 s. Merging gains nothing measurable here, since few
sessions miss the same page at once. The bound on reads in flight has no switch: the limit on parked statements binds first.

**A wrong guess:** the storm was expected at the storage nodes. What hurt was the first touch of new memory, which takes
milliseconds for a huge page in a virtual machine, and which ran on the volume's thread as it copied a reply, ahead of every
commit. Faulting a chunk in *after* its frames were free was not enough: prewarming used them at once, and made the first
second's p99 worse than no prewarming (11.3 twice against 7.3 ms). Now a chunk is faulted in first, and a miss evicts
rather than take an untouched frame: 7.3 / 5.5 / 6.0 ms. Prewarming still costs that second about 1 ms.

**The hot page list had never helped,** and an earlier entry blamed the workload. With the list on and off, the misses were equal
to 1%. The list was limited to the pool at `max_units`, so a save while the benchmark held the maximum at 2 cut it to 32 MiB. Every
save also aged it, however little was hot. It now keeps room for 64 units, and ages in proportion to what is saved.

**Not built:** growing at once to the size of the list. The size follows the misses, so the list saves only a third of them. A jump
would also follow the estimate's overshoot when a hot set moves, and the misses no longer show in p99.

## The miss that stands

`--variant misses` sustains 50,000 misses/s beside 10,000 writes/s, but the reads' p99 was 303 / 86 / 4.4 ms in three runs against a
target of 2, and the writes' p99 went from 4.9 / 3.1 / 2.4 to 295 / 78 / 12.5 ms. The first two runs fell behind in the storm's first
second and needed 7 and 2 s to catch up. After that, a second's p99 was 6 to 26 ms in all three. The first run directly followed the
load of the data. An earlier version had 9.5 / 6.1 / 11.0 ms with a shorter storm; the two were not timed alternately.

In the third run the disk was busy 100% of the time, with 60,000 reads and 7,000 writes a second, about 40 requests in flight and
0.55 ms for a read. It delivers 80,000 reads/s at best, and all six storage nodes share it, so commits queue behind reads. The storage
nodes used 2.7 of 6 cores in the first run. In a profile of the compute at 36,000 misses/s on 8 cores, the pool's miss path was about 8% of the
samples. So the target needs more than one disk; that has not been tried.

On the pool's side, a completed read used to wake every waiter of one of 128 hashed queues, and now wakes only its own. That was
not timed by itself.
