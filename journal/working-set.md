# Estimating the working set

## Problem

The autoscaler needs the misses that each pool size would have, from a compute that may be at 2 units, in about 100 KiB
and without a shared write for each access.

## Options

- **Distinct pages in a window.** No model, but the answer depends on the window, the request rate and the cold traffic.
  Commit cfbb598 has it as `estimator = distinct_pages`.
- **A miniature simulation of S3-FIFO for each of about 20 sizes.** Faithful, but about 25,000 queue entries and 20
  updates for each sampled access. Not built.
- **LRU stack distances on a sample.** One structure gives every size, but LRU counts cold pages that S3-FIFO drops at
  once. Not built.
- **Rank by decayed frequency on a 1-in-32 sample.** Each sampled page has a score with a half-life of 5 s. A cache that
  keeps the highest scores hits an access if the page's rank is within its size, so one histogram of ranks is the whole
  curve. The score is kept as a logarithm plus time, which needs no decay pass. An access that follows the previous one
  closely gets a low rank whatever its score, as S3-FIFO's small queue would hit it; otherwise the last leaf of a bulk load
  would look like a miss. Chosen: 136 KiB, and one table lookup for each sampled access.

## Accuracy

`autoscaler_benchmark --benchmark_filter=Predicted`: the real pool, a 300 MiB Zipf hot set in 4 GiB, 150,000 accesses a
second for 15 s. Miss percent, measured / predicted:

| Pool (MiB) | 1% cold traffic | 5% cold traffic |
| --- | --- | --- |
| 32 | 40.4 / 36.5 | 42.6 / 38.7 |
| 128 | 19.9 / 16.8 | 23.1 / 19.7 |
| 256 | 5.5 / 4.2 | 9.9 / 7.6 |
| 320 | 1.3 / 1.1 | 5.8 / 4.7 |
| 512 | 1.0 / 1.1 | 4.4 / 4.4 |
| Working set chosen | 296 MiB at every size | 300 MiB at every size |
| Distinct pages in 1 s | 233 to 246 MiB | 271 to 283 MiB |

The curve is optimistic by up to 4 points where the pool is too small, because a pure frequency policy beats S3-FIFO on
independent accesses. The knee, which is what sets the size, is right. Because of that bias, the rule that stops a shrink
compares the excess of misses with its value when the shrink began, not with zero.

## Limits

- A first access is a miss at every size, so the estimate rises only as fast as pages are touched twice. At 5,000
  transactions a second on a 300 MiB Zipf set it read 140 MiB after 10 s and 228 MiB after 30 s.
- A bulk UPDATE is not a scan to the estimator. Running one twice over 400 MB raised the estimate to 500 MiB for over 10 s.

## Repeated scans

Ranges beyond 64 leaves and values beyond 256 KiB are read as scans, so a 96 MB hot set of them stayed at 1 unit. Counting scans like
other accesses would let one report displace every score. So a second sampled table counts scans of a page that follow within 10 s, and
passes on the third and later ones. The same hot set now gets 7 or 8 units and no misses. In the pool, a page that scans have read in
three different seconds leaves the scan ring, so that a shrink keeps it.

## The time that a miss costs

The price of a unit was a number of misses, chosen where a read takes under 1 ms. Across zones it takes several, and the same miss
ratio sets the tail latency. The price and the tolerance are now divided by the mean read latency in milliseconds, from 1 to 10. That
average rises over 15 s and falls within one, so that a queue during a cold start does not count.
