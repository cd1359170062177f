# Choosing the size without oscillating

## Problem

Every shrink throws cache away, so a scaler that follows a noisy demand pays for the same pages again and again. One that holds
too long pays in unit-seconds.

## Options

`tusker bench oscillation --scale full --data-mib 1024 --rate 12000`: ten minutes, a 160 MiB hot set. One run each on an 8-core
virtual machine with varying stolen time, so latencies are left out. The smallest fixed size that serves the bursts is 10 units.

| Estimator | Hold | Changes of direction | Mean units | Estimate under noise | Hit rate in the bursts |
| --- | --- | --- | --- | --- | --- |
| Distinct pages of the last second | None (`--variant naive`) | 169 | 5.4 | 47 MiB | 95.8% |
| Distinct pages of the last second | 30 s (`distinct-pages`) | 4 | 8.1 | 47 MiB | 98.4% |
| Miss-ratio curve | None (`no-hold`) | 3 | 11.3 | 169 MiB | 99.7% |
| Miss-ratio curve | 30 s | 0 | 12.3 | 168 MiB | 99.8% |

Either mechanism alone stops the swings here, and only the curve finds the hot set. The curve suffices because the bursts need no
more units for CPU than the hot set does for cache. The replayed traces in `policy_test.cc` exercise CPU bursts: at most 4 reversals
in ten minutes for periods from 5 to 60 s, against more than 15 without the hold.

## A moving hot set

An earlier run at small scale had 4 changes of direction, at the limit. When the hot set of 64 MiB moved, the size went from 7 to 15 units, although
the estimate read 88 MiB in every sampled second. The history showed the cause: spikes to 200 MiB, some shorter than a second.
Newly hot pages have old, low scores, so their first accesses look like hits that a far larger pool would have had.

| Option | Verdict |
| --- | --- |
| Ignore pages that were last used long ago | A large set that is used slowly is worth caching, and looks the same. |
| Take the minimum of the estimate over some seconds | It would delay every growth from cold. |
| Grow for cache only as far as the next second's misses can fill | Chosen. An empty frame saves nothing, so it costs no hit. |

The 10% margin also stopped being a reason to grow, so noise within it no longer ratchets the size up.

## The cost of an on-sale

`tusker bench sizes` runs the peak at descending fixed sizes. At 20,000 transactions/s, the hit rate was 99.95% at 64 units, 99.86% at
28, 99.66% at 20, 99.39% at 18 and 98.84% at 16. So 18 units is the reference, and the price rule with its margin chose 25 or 26. The
curve is nearly flat there, so the cheapest size was noisy too. The estimate now stops 0.3 point short of the cheapest size's miss
ratio, where the curve is steep. A higher price would do the same here, but could lose many points on a long, flat curve.

The whole cycle then took 7,329 unit-seconds, at 21 to 24 units, with 72 s back to 2 units. A shrink from 3 units to 1 in the idle
minute had made the ramp a reversal, and doubled the hold. Growth to more than twice the size before a shrink now counts as a new load:
6,565 unit-seconds and 42 s, against 5,070 at the smallest fixed sizes.

## What the first full on-sale showed

It took about 128 s to get back to 2 units, against a target of 120, and sat at 35 to 42 units where the working set needed about 31.

- **One stall doubled the size.** After a 0.7 s pause the backlog kept the workers busy for one 100 ms step, and the size went to
  42 at a sustained 2.3 cores. From 16 units on, a queue must now last two steps, and the size grows by half. A load that needs 64
  units had them after 0.43 s before this change.
- **The hold had doubled twice before the sale began,** apparently from the phases of loading the data. Lowering the maximum now
  forgets that history, and so does being idle for 70 s.
- **The shrink's own CPU time ended the idleness** that had overridden the long hold, so the size stopped at 11 units for another
  45 s. The override is now a reset.
- **Two margins of 10% stacked,** one on the working set and one on the shrink's goal. The second is now 5%.

## Other bugs

- The CPU average did not decay while the resizer slept, so an idle database grew to 5 units as soon as its maximum was raised.

## The baselines

The naive policies in this file, `shrink.md`, `growth.md` and `working-set.md` could be switched on by any tenant. Commit cfbb598 is
the last release that has them, with `tusker_set_resize_option` and the `-naive` variants of the benchmarks.

## A short job each minute

Four statements of 1.7 s each minute held 17 units for 0.11 cores: each growth followed a shrink within a minute, so the hold
doubled to five minutes. Even the plain hold of 30 s would cost 15 times the job.

A hold protects the cache, and saves the 100 to 300 ms of growing again. So it is skipped for a burst of at most 15 s that follows
a quiet time of three times its length and at least 10 s, where quiet means that the minimum size has enough CPU. The working set
keeps its own hold. Bursts on top of a base load, and frequent ones, are held as before.

## CPU across a shrink

The burst allowance is 6% of 5 s at its own size. Spent at 8 units just before a shrink to 1, it is 26% of that window.
Carrying it over as debt would pause the process for 1.8 s. Instead the process runs at the lower limit for up to 0.3 s before it
reports the lower size.
