# Slow reuse and waves

## Problem

A presale's hot set is many GiB, each page is read every 7 to 40 s, and the load pauses for minutes. [Its baseline](presale-time-breakdown.md) and smaller runs showed five faults:

| Fault | Measured on 0.2.1 |
| --- | --- |
| The estimate leaves out rarely used hot pages | 4.5 to 5 GiB of 8, and 10 to 18 times the misses of a fixed size |
| A pause discards the cache, and the refill waits for misses | 1 GiB read 3,000 times a second: after a 60 s pause, 56% of the next 90,000 reads missed |
| An idle database stays at its size | 10 units, 75 s after the load. Its first idle sample still equalled the peak, so the decision counted as settled, and the compute slept without a timer. |
| A short host takes all units above the momentary demand | A database with 5 s waves fell to 1 unit in 9 of 12 gaps, although its neighbor used one more |
| A cold scan counts as idleness | It uses little CPU, and its reads were not counted as misses |

## The estimate

`large_hot_set_test.cc` replays the accesses to the sampled pages through the estimator and the policy. Each row below leaves out one change, and has one seeded run. Sizes are mean estimates.

| | A presale's 8,200 MiB | The same in a pause at 1% | 100 and 600 MiB, reused every 120 s | Units for 20 GiB (40), 8 s after an idle hour | Largest size for 1 GiB (2 units) in cold traffic |
| --- | --- | --- | --- | --- | --- |
| 0.2.1's estimator and prices | 5,470 | 3,356 | 21, 42 | 26 | 13, with 9 shrinks |
| All five changes | 7,657 | 392 | 105, 611 | 45 | 4 |
| Without the cap on a unit's price | **5,470** | 321 | 105, 611 | 45 | 4 |
| Without the floor in reuse time | 7,657 | **4,087** | **6, 15** | 45 | **7** |
| Without the slower clock | 7,658 | 392 | 106, 610 | **26** | **6** |
| Without the bound on the tolerance | **7,175** | 381 | 105, 611 | 45 | 4 |
| Without the long histogram: **chosen** | 7,657 | 417 | 93, 604 | 45 | 4 |

**Our first guess was wrong.** We blamed the half-lives of 3 and 5 s, as did bab2e7bb, which lengthened them and extrapolated to unseen pages. But for slow reuse, a rank by decayed score is an LRU stack distance,
and that is right at any time scale. The curve was good, and the prices threw it away.

- **The cap.** A unit had to save 0.1% of all page accesses. A presale has over a million a second, mostly of inner nodes, and a unit of tickets saves about 500. Yet one transaction in seven needs such a page. Now 125 misses a second always suffice.
- **The floor** was 20 misses a second for a unit of any size. That is a reuse time of 100 s with units of 16 MiB, and of 55 minutes with 512 MiB. It is now 200 s for all.
- **The tolerance** of 0.3 point cut off the flat end of the curve. It may now cut 8%, which the margin of 10% restores.
- **The clock.** Ranks are counted in buckets that cover 240 to 320 s, and all older pages shared the middle rank of the last one. So after a long pause, a returning set looked half its size. The scores' clock now advances by at most 10 ms
  for each sampled access, and the table keeps its order for as long as the pause lasts. That makes it the ghost queue for growth. The pool's own ghost queue shrinks with the pool, so it cannot be.
- **A second histogram** with a half-life of 30 s filled in while the first had under 128 samples. It improved one case from 7% under to 5% over, and cost 40 lines and a guard against sets that linger. It was removed.

From 100 MiB to 20 GiB, with reuse every 1 to 120 s, the mean estimate is within 15%, and the size never shrinks under steady load. The units are chosen so that a set fills at least six: a sample of one page in 1,024 cannot measure 100 MiB.
A page counts from its second access on, so from cold the estimate needs about two reuse times.

The plain on-sale pays for the lower price. At 10,000 transactions/s on a busy machine, its estimate went from 300 to about 315 MiB, and its unit-seconds from 2,188 to 2,289 (one run each).
`oscillation --scale full --data-mib 768 --rate 12000 --time-scale 0.55` there had no change of direction, a mean of 12.5 units (12.2 before, at full length), and an estimate of 167 MiB for 160.

## Growth for a set that returns

Growth for cache [follows the misses](autoscaler.md#a-moving-hot-set), because a moving hot set makes the estimate overshoot. That limit now applies only beyond the largest working set that the pool has held.
A small presale showed the price: in a pause at 33 transactions/s, a few samples raised the estimate to 240 MiB, and the size went back up to 5 units. So the measured misses must now confirm the estimate.
The length of the hot page list would survive a restart, but it also counts the pages of sets that have moved on, and reading it may wait for storage.

## The hold

The costs below are computed for the presale's five waves and its tail of 360 s, as a share of a fixed 64 units, with 55 units in a wave and a core of 39.

| Option | Unit-seconds | Cache at the start of a wave |
| --- | --- | --- |
| 30 s for everything | 36% | None in three of the four later waves: about 90,000 misses a second |
| The whole working set, in proportion to its refill time | 83% | All |
| Only its core | 68% | The core: about 10,000 misses a second, which had a p99 of 6.4 ms |
| The same, for at most 2 minutes without any page reads: **chosen** | 57% | The core, unless a pause is silent for over 2 minutes |

Defining the core took three attempts. It should leave out a presale's tickets, and nothing of a uniform set.

| The core | Units held of a presale's 52, in the trace | A uniform 1 GiB |
| --- | --- | --- |
| The pool that saves 85% of the misses | 39 | 832 MiB were held, and 11% of the reads after the pause missed |
| The pages that are used half, or three quarters, as often as the average | 52, or 43. The curve's slope is near that threshold, and the hold keeps the highest noisy sample. | Whole in the trace |
| Twice the pool that saves half of the misses, averaged over 5 s: **chosen** | 39 | 960 of 978 MiB were held, and 1.7% missed |

The refill time assumes 400 MiB/s, and is not measured. At the 73 MiB/s that warming has had beside a sale, the plain on-sale would be held for over its 2 minutes, and a bill would depend on the neighbors' disk traffic.

## A short host

Computes above one unit report their demand, their recently used cache, and when they last needed their size, at most twice a second. The agent asks for the missing units in that order of age.

Taking only the missing units was not enough by itself: a neighbor that wants more cache would get them in each gap, and lose them in each wave. So cache that was used within the hold goes only to a database that lacks CPU or
statement memory, or to a reservation. Between two caches, the equal share decides.

| Case | 0.2.1 | Now |
| --- | --- | --- |
| Three databases, 75 s after their load | 10 units each | 1 |
| Reads that miss after a 60 s pause | 56% | 1.7% |
| 5 s waves beside a steady neighbor, on a host that lacks 6 of their 22 units | 9 shrinks in 12 gaps; 37% of its reads miss | None; 18%, and 19% of the neighbor's |

## Limits

- The costs of the hold are computed. [At full size](presale-time-breakdown.md#with-the-new-autoscaler-page-store-and-bulk-reads-cbbe1e80), with four waves, the core was 31 or 32 units, and the cost 59.7%.
- Near the reuse time of 200 s, the estimate is noise. After a load on 160 MiB, pauses of 220 s with 1, 8 and 25 reads a second ended at 1 unit without regrowth. With 45 the size went 3, 4, 3, and with 80 it went 7, 10, 6, 10,
  while the estimate swung between 4 and 148 MiB. The doubled hold does not last there, because so little CPU time counts as idle, which resets it after 70 s.
- The estimator and the known size are in the compute's memory. After a restart during a pause, growth follows the misses again.
- Ranges that are read as scans count only if they repeat within 10 s.
- 300 databases with a small table, idle for 90 s, had the CPU time and wake-ups of 0.2.1, but **10% more memory**: 3.6 MiB of anonymous memory for each compute instead of 3.3, and 983 threads instead of 900 (6f7f25c3, one run each).
  The extra threads are `log-compressor`, which stays after a burst of writes. Its share of the memory was not measured.
