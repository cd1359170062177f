# Admission when memory is short

## Problem

Every consumer called `Grow` and waited. Statements that each held part of their memory waited for each other until a timeout
failed them together. Open transactions drew on the fixed reserve without a bound. The ceiling for running work fell as soon as a
shrink had finished.

| Case | Before | After |
| --- | --- | --- |
| 200 aggregates that each fit easily, maximum 64 units | 166 failed | None, 8 s |
| The same on a host of 8 units | Waited for ever | All done within 30 s |
| Maximum lowered from 64 to 2 under 40 open transactions | 26 aborted | None |
| About 19,000 short transactions at once | No commit in 200 s, 107 MiB at a cap of 56 | 6 s, 33 MiB at a cap of 52 |
| 300 uploads of 200 KB at 1 unit | Connections reset | 3 s |
| EXPLAIN of 1,300 set operations at 1 unit | 712 MiB at a cap of 52 | 53200 at 37 MiB |

## Options

| Option | Verdict |
| --- | --- |
| The banker's algorithm on estimates | Nothing predicts `string_agg`. It is used only for messages, whose length is known. |
| One large statement at a time | Safe, but a long report would block every other one. |
| Swap out the memory of waiters | It needs no rerun, but a statement's heap is not separate from shared structures. Not built. |
| Undo the younger statement and run it again | Chosen. The engine does that already for lock waits and snapshot advance. |
| Delay a shrink while an older transaction is open | One idle transaction would keep 64 units. Instead the size rises above the new maximum again if that transaction needs it. |

`src/memory/README.md` has the rules.

## What the simulator found

The first version passed all the cases above, and deadlocked in 138 of 200 seeds of `simulate --scenario compete_for_memory`.

- A restarted upload keeps its input. The head needed that memory, and kept its own, so the upload could not finish either.
  The head now gives way to any waiter that retains memory.
- Serving a stalled queue out of order ignored the limit on retained memory. While the queue waited for the host, it admitted
  one statement after another until none could finish. Lifting the limit only when some holder was outside the queue still failed
  12 of 1,000 seeds, because an upload in flight is such a holder for a millisecond. Now the limit always applies, and only
  holders that have been outside the queue for the whole stall are left out of it.

## The transaction gate

It first counted any statement of an open transaction as progress. One session that polled `pg_locks` while it held the lock
that 7,000 others waited for then kept the remaining 13,000 out. Progress now needs a sixteenth of the open transactions.

## The cap

- With admission fixed, values of 1 to 40 MB still reached 146 MiB at a cap of 136. The measured memory minus the reservations
  is the allocator's slack only if every reservation has been touched. An untouched one hid the freed pages of the previous
  statement. The monitor now also asks jemalloc while large statements run: 134 MiB.
- The pool returned to its minimum with a forced charge, which skips the measurement. After a statement with 13 MB values, one sample was
  1.7 MiB above the cap. It now measures first.
- Reservations in each function cannot be complete, so `operator new` checks. It tracks no ownership: it compares the measured
  process with the cap, and only when enough has been allocated to matter.
- Replacing `operator new` would make shared libraries throw and park, which they do not expect. The linker's `--wrap` reaches only
  our own code. Abseil's hash tables are in our code and set their capacity before they allocate, so they are recognized by their
  size and never refused.
- Serving an allocation that does not fit from a file mapping would need no exception. It would only move the memory out of the
  number that the cap bounds. Not built.
- Wrong guess: that a mini-transaction allocates less than 64 KiB. A chunk of the log has exactly that size, and the redo buffer of
  overflow pages reaches 128 KiB. A statement timeout then threw from `~MiniTransaction` and ended the process, at the fifth try of
  `test_interrupted_writes.py`. An exception from the redo buffer would have committed half of a mini-transaction. Both now suspend
  interruption, as do undo, the event loop's queue, and the destructors that allocate.

## Large results

A full test run hung in a query for two 16 MiB values. The reservation for a large row was counted for its statement, but the link released
it on another fiber, so the statement's count grew with every row. A long result then failed with 53200. With two rows, the arbiter waited for a
size that held the count, while the resizer, which looked at the charges, saw no need to grow. The hang needed a shrink just before the
query, so earlier runs had passed.

Output now leaves the statement's count when the link takes it. The demand also includes whatever statements count beyond the charges, so
another such mismatch would cost units and not progress. The simulator has no links, and could not have found this.

## A flood of long messages

The test with 20,000 sessions at 2 units hung in one of three full runs, at 55.2 of 56 MiB, when every session sent a 1.7 KB message. The first KiB of
each had reached the compute on its initial credit: 20 MB that waited at the transaction gate, uncharged, and was measured as permanent runtime memory.
The gateway now sends only the header of such a message until the compute grants more credit, and waiting input is charged when it arrives.

Why no waiter then ran or failed was not established. 20,000 messages just under 1 KiB still bring in as much, so they may hang a compute of 2 units.

Sending only the header of every long message made `test_unreserved_allocations_stay_under_the_cap` fail: its oversized statement took 60 s to be
refused, and other statements got 53200 meanwhile. The cause is not known. So the gateway does it only while all of a link's uncredited requests are in use.
