# The storage node: one journal, redo in memory, copy-on-write pages

This describes format 1. [storage-deltas.md](storage-deltas.md) and [storage-catch-up.md](storage-catch-up.md) record what format 2 changed.

## Problem

A node must acknowledge a commit after one fsync, for thousands of volumes, and serve any page with bounded replay.
Writing a page for each record would take 1.3 GB/s at the on-sale's estimated rate.

## Decisions

**All durable metadata is in the journal.** The other option was a manifest file for each volume. With the journal, creating
a volume or promising an epoch is one record in a shared fsync, a restart opens no file of an idle volume, and a checkpoint
is published by the same mechanism as everything else. Creating 3,000 volumes on six nodes took 0.6 s, and opening 1,000 of
them after a restart of all nodes took 3.0 s, on a machine at load 56. The price: damage in the journal makes every volume of
the node empty, since any of them may have lost a promise.

**Every frame after the checkpoint stays in memory.** The index then holds pointers, a read never touches the journal, and a
peer is served from the same frames. The price is that memory, not the journal's size, sets the interval of checkpoints: 8 s
at the on-sale's peak, which wrote 13 MB/s of pages for 8.5 MB/s of log on each node.

**The writer knows nothing about catching up.** The first idea was a state machine in the writer: detach, order a copy, wait,
attach again. With a log buffer of a few MiB, the node would have had about 20 ms to rejoin during a bulk load. Instead the
writer skips ahead, and the node keeps the later frames while it fills a gap whose end no longer moves. Lost messages, restarts,
newcomers and reconciliation all became the same case.

**The marker is appended after the lease wait.** A marker then proves that its writer completed the wait, and the rule for
skipping it needs no further record.

**A rolled-back node stays suspect.** The writer could notice that a node has less than it once acknowledged, and mark it empty.
That makes nothing safer, since a suspect node is not admitted before it has caught up. It costs liveness: two such nodes and
a cold start would leave four suspects, which are not sufficient.

**Map entries are 16 bytes, not 8.** The LSN lets a peer list the changed pages without reading them, and the checksum exposes a
lost write before any redo is applied.

## What was measured and changed

| Change | Evidence | Result |
| --- | --- | --- |
| A hash table instead of a B-tree for the redo index | The lookup took 26% of a node's CPU at 160,000 records/s. | Not timed by itself. |
| Page copies with 16 requests in flight instead of one | A rebuild across zones with 4 ms of round trip ran at 47 MB/s. | One run on one busy machine rebuilt 4 GiB under 10,000 commits/s in 24 s. Not timed again across zones. |
| Checkpoints paced by free memory | A fixed 96 MiB/s that became unlimited at half of the memory. With fio, 190 MB/s of background writes raised the p99 of six fsync streams from 0.8 to 1.8-2.9 ms. | Not timed by itself. |
| Prewriting paced at 32 MiB/s | A new cluster had a higher commit p99 at 10,000 commits/s (4.5-7.4 ms) than an old one at 40,000 (3.4-4.3 ms). | Not timed again. |
| A segmented cache | A storm of reads evicted the pages that the next checkpoint had to read again. | Not timed by itself. |
| At most 8% of a page file free, instead of 20% | A 4.3 GB database took 5.2 GB. | Not timed. |

A bulk load writes every byte twice on each node. With six nodes on one disk of 1.5 GB/s, that allows about 125 MB/s, and the
on-sale's load ran at 74 to 130 MB/s of log. Compressing the journal would raise that limit on a shared disk, and was not tried.

The baseline run had writes stalled for seconds while the nodes were idle. It was not reproduced. That file system is mounted
with `discard`, and other programs were deleting gigabytes. Reading the code for such waits found three of our own: segments
that a bulk load had written without prewriting were deleted instead of reused, a rollover opened a file, and the last close of
a deleted page file ran on the loop. All three are gone, and a journal write of more than 200 ms is now logged.

## The rebuild, after background work was sliced

At `e2674a5`, on one 32-core machine, `tusker node replace` rebuilt a 3,740 MiB volume in 17 s during an on-sale of 8,000 transactions/s on 2,000
sessions (one run). No transaction failed, and `db verify` found all 489,200 pages equal on the six copies. The run's worst 5-second p99 was 39 ms;
whether that window was during the rebuild was not recorded.
