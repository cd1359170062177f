# Keeping real memory under the cap

## Problem

The cap bounds what `/proc` shows, but the accountant knows only reservations. The difference (allocator slack, stacks,
page tables, libpg_query) is 3 to 8 MiB of the 56 MiB at 2 units, and it jumps: when a sort frees 100 MiB, its reservation
is gone at once while jemalloc keeps the pages, and the pool would grow into memory that is not free.

## Options

- **Measure on a timer.** An idle compute must have none, and at 1 GB/s of allocation a 10 ms timer is 10 MiB late.
- **No dirty pages in jemalloc** (`dirty_decay_ms:0`). Every free of a few pages becomes a system call and a later fault.
  Not tried.
- **Measure by bytes charged.** The process cannot grow by more than what is charged, plus unaccounted memory. So whoever
  charges past half of the last measured headroom reads `/proc/self/status` first. The difference is charged as
  `runtime`, and the allocator is purged when that has grown and little is free. Chosen. The 100 ms decision step also
  measures, for growth that nobody charges.

## Result

At a fixed 2 units, sampled from outside every 2 ms: a COPY of 20 million rows in one transaction (63 s), an index on them
(47 s) and reading them back (26 s), 5.2 GB in all, peaked at 46.3 of 56 MiB. `runtime` stayed between 2.5 and 8.1 MiB.

## Bugs found

- **Slack delayed a shrink.** A sort had spilled for the shrink, but its 86 MiB stayed in the allocator, because a purge was
  due only near the old cap. The status said "delayed ... 86 MiB for runtime". A pending shrink now purges first.
- **A stale reason.** The delay's text was built when the status was published, by which time the memory was gone: "3 MiB
  for runtime" as the reason for not fitting 56 MiB. It is now built with the decision that it explains.
- **The pool evicted while it was allowed to grow.** The background thread faulted a chunk in while it held the resize
  mutex, and misses that failed to get the mutex fell back to eviction. A test filled only 26 of 128 MiB. Faulting now
  happens outside that mutex.
- **A peak's plans stayed.** After 3,200 distinct statements, an idle database at 1 unit kept 15 MiB of plans and a pool of 26 of
  32 MiB, because caches were trimmed only to fit the cap. Plans are now cut to a twenty-fourth of the cap in a shrink and when
  idle. The memory beside the pool went from 3.0 MiB before that peak to 7.6 MiB after it, instead of 22.1.
- **A wait for memory ignored cancel requests** for up to 60 s. Two dozen call sites reserve memory, most without a session in
  reach, so the statement installs its interruption check on the fiber (`io::InterruptionScope`). A commit suspends it.
- **Caches were released under load.** Memory demand includes the working set, so with many sessions it passed the threshold that
  was meant for sessions and sorts. Every 5 s the workers then lost their stacks and the allocator its free pages.
- **Unread input filled the cap.** 20,000 sessions at 2 units each sent 1.4 KB at once. Their first KiB took 21 MiB, and `runtime`
  17 MiB more, so with the pool at its 8 MiB minimum no statement got 4 KiB to parse any of it. The first guess, that cached
  session objects had not been released, was wrong. The pool now yields another 4 MiB to waiters. The test passed in 4 of 4 runs, against
  1 of 4 before. This is more slack, not a proof of progress.
- **A statement could wait forever for memory that it held itself.** It now fails with 53200 after 10 s without progress
  at the maximum size.
