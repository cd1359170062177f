# Choosing the size without oscillating

## Problem

Every shrink throws cache away, so a scaler that follows a noisy demand pays for the same pages again and again. One that holds
too long pays in unit-seconds.

## Options

`tusker bench oscillation --rate 10000 --time-scale 5`: ten minutes, a 64 MiB hot set in 256 MiB. One run each, at the same time,
on a machine with a load average near 100, so latencies mean nothing and are left out.

| Policy | Changes of direction | Mean units | Estimate under noise | Hit rate in the last phase |
| --- | --- | --- | --- | --- |
| Follow the distinct pages of the last second (`--variant naive`) | 161 | 3.0 | 30 MiB | 96.7% |
| Miss-ratio curve, 30 s hold | 2 | 6.8 | 72 MiB | 99.8% |

The naive policy is cheaper because it never holds the hot set. The variants `no-hold` and `distinct-pages` separate the two
mechanisms, and have not been run. In this run the bursts needed no more units for CPU than the hot set did for cache, so only the
replayed traces in `policy_test.cc` exercise CPU bursts: at most 4 reversals in ten minutes for periods from 5 to 60 s, against
more than 15 without the hold.

When the hot set moved, the estimate overshot and the size went from 6 to 15 units for 45 s. The old pages keep their scores for
a few half-lives, so the new ones rank behind all of them.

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

The full on-sale has not been run again with these changes for this entry.

## Other bugs

- The CPU average did not decay while the resizer slept, so an idle database grew to 5 units as soon as its maximum was raised.
