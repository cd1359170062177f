# Reads of many pages

## Problem

On separate machines with a link of 419 MiB/s, every path that filled the cache ran at 34 to 73 MiB/s, so a hot set of 30 GB would have taken 7 to 15 minutes. Each caller had a window of its own:
64 leaves for a scan, 32 for purge and for ascending lookups, 64 reads for a standby, one for `ANALYZE`. 64 pages in 5 ms are 100 MiB/s. The hot page list's window grew only while the mean latency stayed near
its minimum, which jitter prevents. Each request named one page, and its reply had 8 KiB. [An earlier decision](page-reads.md#choices) against batches had counted only the headers, and missed the disk reads and the compression.

## Design

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is sent | The stored piece, if that is one image and no redo is pending. Otherwise the node builds the page and compresses it with LZ4. | Sending every piece for the compute to apply saves the node about 10 us. But the compute is one machine and the nodes are many, and only the node can repair redo that does not apply. |
| The checksum | One over the compressed bytes and both ids, which the node computes after it has verified the block's tag. | A stored image has no valid page checksum, and computing one would need the decompression. |
| Disk reads | Entries that are within 16 KiB of each other in a file share a read of up to 128 KiB. Runs are sorted by page, so deltas share reads too. | |
| Priority | Separate threads and connections on both ends, and a small budget of disk reads. | A priority queue on one connection cannot pass bytes that are already in the socket. |
| Failures | One repetition on another node, and then the path of single reads. That already has the timeouts, the detection of pauses and the forwarding, and speaks to nodes of 0.2.1. | A second copy of all that. |
| The window | 1.5 times the recent best rate, multiplied by the **mean** latency of batches that were sent into a nearly empty window. Two rounds in 32 have a third of the window, to measure that. | The minimum latency: if the mean is twice the minimum, such a window shrinks by a quarter in every round. `bulk_window_test.cc` has a path with 2 ms of delay and 8 ms of jitter. |
| A scan's distance | It doubles while a leaf a quarter of the way ahead is still loading, and halves if that leaf has been evicted. Listing crosses parents, and keeps no second path. | A fixed large distance would let 32 slow scans evict each other's pages. |
| The scan queue | It keeps 256 frames, but up to an eighth of the pool while its oldest page still awaits its scan. | A larger fixed size takes that much from the hot set for good. |
| Idle databases | No thread, connection or timer until 200 pages are requested within 50 ms. | |

The undo log is a linked list, so purge still reads it one page ahead.

## The hot page list, standbys and schedules

- The list was already logged in paced chunks, as any large value is. What held the thread that purges and resizes was scanning the frames, sorting and encoding, so from 65,536 pages on that runs on a pool thread.
  A format with independent chunks was not built: while a uniform hot set fills, every chunk changes between two saves.
- It was loaded in the order of 128 ranks, so neighbors in a file were requested far apart. Now the hottest sixteenth of the pool comes first, and the rest follows in the order of ids.
- In a wave of 40 s, many pages of a slowly reused hot set are touched once. They are listed too, below pages that were hot in any of the last five decays.
- A standby listed 4,096 frames every 25 ms, which is 26 s for 30 GB. The pause is now 1 ms while it is cold, or the writer has loaded 16,384 pages since the previous sweep began.
- A schedule assumes a third of the measured rate. A new measurement applies only while no schedule is active, or a fast warming would move its own schedule's start back into the future.

## Measurements

One machine cannot tell whether warming reaches 400 MiB/s over a real link, whose tunnels use CPU time and have jitter. The smallest cluster that can has six storage machines, two compute hosts and a client, with 0.2.1 as the control.

All figures are from `growth --variant warming`, whose pages compress to about half. Each cell has the MiB/s, and the load's p99 in ms in the second before and in the worst second during the warming.
The load before the hot page list runs at one unit, which it overloads, so that p99 is no baseline.

### Separate machines

Storage machines of 3 vCPUs and compute hosts of 8, with TLS and no archive; 2.3 GiB beside 2,000 transactions/s. Plain TCP carried 310 MiB/s into a compute host, so the limit is about 620 MiB/s of pages.
That was one sample, and one run exceeded it by 40%. 18% of the client's CPU time was stolen, and the p99 without any warming varied between 14 and 72 ms.

| Compute | `tusker_prewarm` | Scan | Hot page list | Standby |
| --- | --- | --- | --- | --- |
| 0.2.1, on the same storage nodes | 95; 57, 55 | 97; 38, 53 | 234 | 85; 19, 37 |
| Batches, with a window that ignores other traffic | 705; 14, 56 | 447; 66, 184 | 541 | About 510, without the load |
| The same again | 883; 31, 39 | 652; 43, 37 | 580 | |
| With the limit from misses and commits, and the changes to the list (chosen) | 528; 62, 45 | 397; 32, 49 | 475 | 456; 25, 27 |
| The same again | 160; 72, 115 | 339; 29, 42 | 532 | 425; 31, 38 |

The first guess was that separate connections and a window of 1.5 round trips would protect misses. They did not: in the first run the median transaction went from 6 to 16 ms. A batch's latency includes its service, so half of it is a long
queue at the link, which every message into the compute shares. So the window now shrinks by a fifth whenever misses or commits take a quarter longer than they do without bulk reads.
With that, the median rose by 2 to 6 ms at most. It costs about a third of the rate, and more when noise looks like a queue, as it probably did in the run at 160 MiB/s. Two runs each, on machines this noisy, do not
establish the gain in the p99. The sale comes first, so the limit stays.

### One machine

32 cores, with emulated round trips of 2 ms and an archive; 3 GiB beside 10,000 transactions/s. Commit `9c323bd` had reached 115 MiB/s with `tusker_prewarm`, on pages that compress better.

| Run | Stolen CPU | `tusker_prewarm` | Scan | Hot page list | Standby |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.9 s | 963; 12.5, 13.8 | 1,190; 11.3, 17.9 | 1,167 | 463; 7.8, 15.6 |
| 2 | 0.9 s | 1,323; 10.8, 35.8 | 1,361; 10.8, 19.5 | 1,210 | 1,141; 7.8, 26.6 |
| 3 | 169 s | 453; 49, 139 | 780; 32, 258 | 1,163 | 1,066; 7.8, 25.1 |

### Where the time goes

A profile of one `tusker_prewarm` of 640 MiB on a busy machine, which took 1.07 s:

| Work | CPU time for a page |
| --- | --- |
| Storage nodes' background threads: lookups, reading, copying, TLS | 9 us |
| The compute's readers: receiving, TLS, LZ4, copying into the frame | 8 us, on up to four threads |
| The kernel, clearing the pool's new memory | 6.6 us, **in series** |

### What stands in the way

- **New memory.** The pool faults in one chunk at a time, and a reader that runs out of frames works on the same chunk as the background thread. By the profile that allows 1,200 to 1,800 MiB/s, which the best runs reach.
  Faulting several chunks at once would lift it.
- **The p99 on one machine** exceeds 1.5 times its value before in most runs, while the median does not move. The limit follows means, so it does not see that. The cause was not traced.
- **A standby** does not see the writer's latencies, so only the storage nodes give way to the writer's misses. Its one slow run was not traced either.
- Not measured: each change by itself apart from the limit, pages that an idle volume has compressed with zstd, the rate of sliced volumes, `ANALYZE`, validation, purge, and a standby of a 30 GB pool.
