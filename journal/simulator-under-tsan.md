# The simulator under ThreadSanitizer

## Problem

With run files and slices, simulated runs passed their limit of 120 CPU seconds under ThreadSanitizer, and a shard took 15 minutes. Over half of the time went to vector clocks.
Each fiber had its own sanitizer context, and each switch merges two clocks with an entry for every context.

## Options

The times are single runs of `DiskOutageTest.PagesFormattedDuringFailedReadsDiscardNoMapBlock` beside other tests. A release build takes 1.4 s.

| Option | Result |
| --- | --- |
| A context for each fiber | Stopped at 75 s. On a busier machine it hit the CPU limit. |
| 128 fibers share a context | Stopped at 70 s. The clocks left the profile, but the fibers' frames interleave on one shadow stack, and the sanitizer stored each interleaving. |
| The same, with empty function entry and exit hooks (chosen) | 43 s. Clocks take about 3%. |
| A higher CPU limit, or no simulator under this sanitizer | Not tried: the first keeps the cost, and the second drops tests. |

The simulator has one thread, and every switch synchronizes, so sharing hides no race. Its reports lose their call stacks; the servers and the other tests keep theirs.

`slice_onto_nodes_that_are_down` with its mutation still passed 70 s. So under this sanitizer, the slice scenarios run without their mutations.
