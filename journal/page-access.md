# Reading and changing pages without pins

## Problem

Sixteen threads read the same root and inner nodes, the pool moves and releases frames under them, and a fiber may have
to wait for storage at any page. Pins and shared latches write a shared cache line for every node visited, and a pin that
a suspended portal holds would block a shrink for as long as the client likes.

## Decision

- **Every read is optimistic,** in leaves too. A cursor copies one entry and checks the frame's version. There is no
  shared latch and no pin, so only a running mini-transaction or a read in flight can delay a shrink. Copying a batch of
  entries per leaf was considered and not built: 50 entries cost about 1 µs as it is, and stale batches would have
  complicated the transaction layer.
- **The one exclusive latch parks its waiters.** The first plan was to pin all pages of a mini-transaction before latching
  any. The undo page and the free list's head are not known that early, so a holder may wait for a page instead, and the
  latches that parked holders keep are bounded at an eighth of the pool.
- **Large values are explicit** (`OverflowReference`). An update moves the 12-byte reference into its undo record and
  copies nothing. A value's directory pages have the free list's layout, so freeing 16 MiB changes two pages.

## Measurements

`btree_benchmark`, 100-byte entries, on the shared development machine (load average about 10), one run:

| Operation | 1 MB tree, 1 thread | 16 threads | 300 MB tree, 1 thread | 16 threads |
| --- | --- | --- | --- | --- |
| Get | 275 ns | 38.8 M/s | 1,467 ns | 11.0 M/s |
| Range of 50 | 1,218 ns | 12.4 M/s | 3,937 ns | 3.7 M/s |
| Update, log discarded | 724 ns | 9.5 M/s | 2,088 ns | 6.4 M/s |

Memory latency dominates the large tree. Two changes followed, each timed alternately three times (ns; load average 14 to 26):

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Prefetch both next probes of a binary search, and the cells ahead of a cursor | Get, 300 MB | 1,724 / 1,387 / 1,420 | 1,566 / 1,147 / 1,374 |
| | Range of 50, 300 MB | 4,356 / 4,198 / 4,236 | 3,777 / 2,735 / 3,722 |
| Remember each thread's last leaf | Get, Get and Put of one key, 1 MB | 1,195 / 697 / 1,084 | 717 / 761 / 729 |
| | The same, 300 MB | 2,362 / 1,931 / 1,832 | 1,946 / 1,945 / 1,919 |
| | Random Get, 1 MB (the cost) | 331 / 327 / 312 | 362 / 405 / 377 |

The leaf cache was prompted by profiles in which descents were half of an index join. In this microbenchmark its gain is
not clearly outside the noise, and it costs a random lookup about 50 ns.

## Not done

Slots hold no key prefix and keys are not prefix-compressed, so each probe of a cold leaf is a cache miss.
