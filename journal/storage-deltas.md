# Sorted redo deltas, and threads in a storage node

## Problem

At production proportions a node has 64 MiB for a hot set of 300 MiB. A checkpoint then covers about 11 MB of log, which
is r = 280 bytes for each of 38,400 pages. Folding reads and writes 8 KiB for those.

## Roofline

Bytes written to the page store for each byte of log, if a page is folded at T bytes of redo:

| Design | Disk reads for a miss | Writes | Estimate |
| --- | --- | --- | --- |
| Fold at each checkpoint | 1 | 8192 / r, for the 90% of pages that changed | 26 |
| One run, rewritten by each checkpoint | 2 | T / 2r + 8192 / T, least at T = 2,100 | 7.6 |
| Two runs, merged every k checkpoints (chosen) | 3 | (k - 1) / 2 + T / 2kr + 8192 / (T + kr / 2), with k = 4 and T = 4,000 | 5.1 |
| Runs that are never merged | Up to 15 | 1 + 8192 / T | 3.0 |

Only two runs meet both goals: writes of at most six times the log, and three reads for a page. Fixed delta blocks for groups of pages would have needed
no second layer in the map, but they cannot adapt to skew.

Runs belong to a leaf of the map, and not to the volume. So there is no compaction whose size grows with the volume, a leaf with few changes can
simply fold, and leaves are merged in parallel. They live in the page file's slots, so one root still publishes everything, and a format 1 file
needs no conversion.

## Measured

`volume_benchmark --benchmark_filter=RandomUpdates/commits:40000`, one run each, on a RAM disk of a busy machine that sustained 11 to
19 MB/s of log:

| `max_delta_bytes` | Written | Read | Stored MiB |
| --- | --- | --- | --- |
| 0, folding | 22.3 | 22.2 | 301 |
| 3,000 | 4.5 | 4.8 | 361 |
| 4,000 (chosen) | 4.3 | 4.4 | 388 |
| 5,120 | 4.9 | 5.4 | 434 |
| 8,000 | 5.5 | 5.7 | 585 |

The first guess was 5 KiB. It loses because a delta above half a block leaves the rest of its block hard to fill. On the real disk of an idle machine,
at 19.5 MB/s, three runs with 4,000 wrote 4.64 to 4.68 times the log, and took 2.2 disk reads for each page served. The journal and the retained
log add one write each. Folding remains as `--max-delta-bytes 0`.

Folding hot pages in memory at 32 records was dropped: it turned 4 KB of redo into an 8 KiB image and cost a disk read. The first read of a hot page
now applies all its records since the last checkpoint, and the result is cached.

## What one disk allows

Six local nodes share a disk of about 80,000 reads/s and 1 GB/s. The target load needs 6 x 20 x 6.7 = 800 MB/s of writes and 580 MB/s of reads, so
its commit p99 there was 47 to 309 ms. With 17,000 commits/s, 50,000 misses/s at about two reads each exceed that disk too. Three alternating runs of
`Traffic/commits:17000/reads:50000`, at 64 MiB for each node:

| Node | Commit p99, ms | Read p99, ms |
| --- | --- | --- |
| Folding, one thread | 4,000, 4,368, 6,516 | 5,343, 5,618, 6,390 |
| Deltas and threads (e65965d) | 27, 97, 677 | 69, 4,728, 4,833 |

## Threads

Shards by page range, each with its own file and root, would share nothing. But their number would be part of the format, and a checkpoint would
have several roots. Instead the page service gets only committed log, so its data can be immutable: a reader takes short locks to find a record chain
and two map leaves, and then works alone. Truncation left that code altogether. The rare read beyond the node's known commit point fetches the
log's tail from the log thread.

The retained log was first written in one burst at the start of a checkpoint, and the pacer counted progress in whole leaves, of which a bulk load
has three. Both are now paced page by page against the growth of redo memory.

## The basis for 400 GB

`storage_benchmark` builds the real map and bitmap of a volume, without its pages. One run on a busy machine, from an unloaded volume:

| Size | First page | First checkpoint | The same if free space is derived, as in format 1 | Root in the journal |
| --- | --- | --- | --- | --- |
| 4 GiB | 3 reads, 0.9 ms | 11 reads, 3 ms | 1,026 reads, 0.17 s | 168 bytes |
| 40 GiB | 3 reads, 0.3 ms | 83 reads, 6 ms | 10,260 reads, 2.1 s | 1.6 KB |
| 400 GiB | 3 reads, 0.7 ms | 804 reads, 116 ms | 102,600 reads, 16 s | 15 KB |

The bitmap is still read whole, but it is 1/128 of the map, and only a checkpoint waits for it. The rest is extrapolated:

- The write ratio depends only on r, the redo memory for each hot page. So it stays 4.7 for a hot set of 30 GB with 4 GB of redo memory.
- The image leaves take 800 MB, and the delta leaves of that hot set 60 MB, of a cache of 2.4 GB. The bitmaps take 13 MB of memory.
- A restart replays the journal, which is bounded by the redo memory and not by the volume.
- A rebuild takes 27 minutes at the default repair rate, and spools 14 GB of an on-sale's log. A scrub takes 1.8 hours.
- Splitting a volume becomes necessary at about 4 TB: a rebuild then takes 4.5 hours, and a scrub most of its daily interval.
