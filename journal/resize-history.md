# Keeping the resize history across restarts

## Problem

The history and the counters lived in the compute's memory. A crash or a move at a peak erased the record that a user wants most.

## Options

- **In etcd, through the controller.** Resizing must work while the controller is down, and 3,000 databases would write to etcd.
- **In a file of the agent.** It does not follow a move.
- **In the volume, as one overflow value.** Each resize would log the whole history, about 60 KiB.
- **In the volume, as a ring of 256-byte slots.** Chosen. A resize logs about 300 bytes from a background fiber, and waits for
  nothing. The ring's 17 pages are allocated as it fills, so a database that never resizes has one page.

## Counters

An idle compute has no timer, so it cannot save `unit_seconds` as they accrue. The root page stores the total, the time and the
size, and a new process adds the time since at that size. The total therefore never falls, and downtime counts.

Page counts are saved with each resize, and every 10 s under load. After a crash they can be slightly lower than the last value that
was read. Prometheus would take that for a reset and add the whole total to the rate, so the metrics keep per-process counts.
