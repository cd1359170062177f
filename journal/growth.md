# Growing from cold

## Problem

A database at 1 unit has 32 MiB cached when the peak arrives. Its misses all go to storage at once, and its CPU limit is a
sixteenth of what it needs.

## Design

- While there is work the autoscaler runs every 100 ms, and within 10 ms of a memory shortage or a draining CPU burst.
- Misses on one page share a read, and reads in flight are bounded at a quarter of the pool.
- Chunks are faulted in two ahead on the background thread.
- The hot page list is loaded into unused frames, and only while fewer than 64 reads are in flight.

## Results

`tusker bench growth --scale full --sessions 5000` on an idle 32-core machine, a step to 40,000 transactions/s:

| Variant | First second: hit rate | First second: p99 (ms) | Next second: p99 (ms) | Units |
| --- | --- | --- | --- | --- |
| Unannounced | 96.2 / 96.0 / 96.0 | 84 / 94 / 98 | 4.5 / 5.8 / 4.1 | 26 / 27 / 34 |
| Scheduled, with prewarm queries | 99.6 / 99.6 / 99.6 | 11.8 / 9.7 / 13.1 | 4.9 / 4.6 / 3.9 | 64 |

**The hot page list showed no gain here.** The first unannounced run followed only a 100-transactions/s run, and the later ones
followed full peaks. Their pools were about 30 MiB fuller after a second, at the same hit rate and p99. Each run sells new
sections, and the pool fills on demand within two seconds anyway. The variant `step-naive`, which turns the list off, was not
timed, and merging and bounding of reads have no switch. So the miss storm was not reproduced as a failure of a naive policy.

## The miss that stands

`--variant misses` sustains 50,000 misses/s beside 10,000 writes/s, but reads have a p99 of 9.5 / 6.1 / 11.0 ms against a target
of 2, and the writes' p99 goes from 2.2 to 11.5 / 8.2 / 12.0 ms. The compute used 3.1 of its 8 cores. The storm lasted only 6 s,
and its fourth second had a p99 of 4.7 to 5.5 ms. It has not been profiled. Page replies and commit acknowledgements share the
compute's one volume thread, and six storage nodes share six cores and one disk; those are the first things to check.
