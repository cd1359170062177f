# Shrinking under writes

## Problem

Going from 64 to 8 units drops seven eighths of the pool while 50,000 or more of its pages are modified. It must return
real memory, keep the hot pages, and pause nobody.

## Design

Rank all pages by a decayed access count, evict those below the cutoff wherever they are, move the survivors out of the last
chunks, and release those chunks whole. A modified page costs nothing extra: once its log is durable it is simply dropped.

## Victims

`tusker bench shrink --scale full --time-scale 0.3` on an otherwise idle 32-core machine: 4 GB, 15,000 transactions a second
of which 80% write, three alternating runs. The naive policy drops whatever the released chunks hold.

| Hot set | Victims | Lowest hit rate in a second (steady) | Worst 1 s p99 in the next 10 s (ms) | Steady p99 (ms) | Duration (ms) |
| --- | --- | --- | --- | --- | --- |
| 96 MiB | By address | 93.8 / 94.1 / 94.1 (99.8) | 2.7 / 2.7 / 3.4 | 2.2 / 2.8 / 2.9 | 27 / 30 / 29 |
| 96 MiB | By frequency | 99.0 / 99.0 / 99.0 (99.8) | 2.8 / 2.6 / 3.2 | 3.6 / 2.6 / 2.0 | 51 / 51 / 31 |
| 300 MiB | By address | 92.5 / 92.7 / 93.0 (96.2) | 2.8 / 3.3 / 3.8 | 2.5 / 2.2 / 3.0 | 50 / 52 / 50 |
| 300 MiB | By frequency | 96.0 / 96.0 / 96.0 (96.3) | 2.4 / 2.6 / 8.7 | 2.0 / 2.8 / 3.4 | 50 / 52 / 51 |

Ranking is worth 5 and 3 points of hit rate, which is the difference between missing and meeting the 2-point target. Hit rates
count inner nodes and undo pages, so the loss among table leaves is several times larger.

**A wrong guess:** the naive policy was expected to raise p99 a hundredfold. It did not raise it measurably. Nothing is written
on eviction, and six local storage nodes serve the extra few thousand misses a second in under a millisecond each. The scenario
detects the naive policy by its hit rate alone. The one slow second (8.7 ms) was not among the first three of its run, so it came
after the shrink had ended.

Twelve later runs on an 8-core virtual machine with 2 GiB agreed: by address, the lowest hit rate was 4.3 to 6.8 points below the
steady one and `meets_target` was false in all six; by frequency it was 0.2 to 0.5 points below, and true in all six. The worst second
was 1.1 to 2.1 times the steady p99 by address, and 1.1 to 1.8 times by frequency. In the steady phase itself it was up to 2.7 times.

**A second wrong guess:** the first microbenchmark (`autoscaler_benchmark --benchmark_filter=HitRate`) showed only 72.8% against
81.3% at 128 MiB, and 91.1% against 99.2% at 384 MiB. Hot pages are loaded first and so lie at low addresses, which flatters the
naive policy. The scenario therefore fills the start of the pool with the modified pages.

## Bounding the work of one miss

S3-FIFO passes every referenced page, up to three times, before it finds a victim, so one miss could walk the whole pool. The
first bounds were 1,024 referenced pages for a rarely used victim and 4,096 for any. Each step is a cache miss, of nearly 1 µs in a
large pool in a virtual machine, so those bounds were the pause of the last section.

Bounds of 64 and 256 alone evicted 10 of 700 hot pages in `ScanAndOneTimeReadsLeaveHotPagesCached`, because the whole head of the
small queue was hot. A search now takes a once-used page from the *end* of the small queue after 64 referenced pages, a rarely used
page after 128, and any after 256. The steady hit rates in the microbenchmark did not change (80.10% and 99.10%).

## A stalled quorum

Pages above the commit point are counted in two generations around a fence LSN, so no commit has to visit them. Writers wait at
half of the pool, and a shrink stops at four thirds of the count.

The first version took half of the memory allocated so far. In a pool that was still filling, it blocked a writer at 32,000 pages
although the limit had room for 131,000. It is now half of the limit, leaving reads an eighth of what is allocated.

## A pool eight times larger

`autoscaler_benchmark --benchmark_filter=Pause` shrinks to an eighth beside one reader, on an idle 8-core virtual machine. A maximum
rises with the time observed, so the 1 GiB pool is shrunk eight times. The reader's slowest access in ms, three runs each:

| Version | 1 GiB | 8 GiB | No shrink, 1 GiB |
| --- | --- | --- | --- |
| At first | 0.98 / 1.15 / 1.21 | 4.10 / 4.23 / 3.92 | 0.67 / 0.72 / 0.68 |
| A miss may reuse a frame above the boundary, and the ghost table is released outside the lock | 0.84 / 0.83 / 0.85 | 1.75 / 4.65 / 1.54 | 0.64 / 0.65 / 0.62 |
| Also the shorter victim search | 0.50 / 0.50 / 0.62 | 0.59 / 0.83 / 0.61 | 0.28 / 0.34 / 0.22 |

The shrink takes 55 to 61 ms at 1 GiB and 401 to 417 ms at 8 GiB.

**A wrong guess:** the unfair spin lock and the longer observation were the suspects, and neither was the cause. The column without
a shrink gave it away: an ordinary miss already took 0.7 ms at worst. After a ranked shrink every survivor is referenced, so the
next search runs to its bound, over descriptors that no longer fit the CPU's caches.
