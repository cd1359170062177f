# Compressing the log once, on the writer

## Problem

A load logged 0.98 bytes for each byte of pages, as row inserts. The writer sent that six times, each node wrote it to its journal and its retained log, and then each
applied it and compressed the page itself: 16 bytes written for each byte, and 28 µs of storage CPU for each KiB. The log of independent updates, which is mostly undo and
headers, shrinks to 0.54 with LZ4 and to 0.36 with zstd at level 1. That of random keys shrinks to 0.79 and 0.76.

## Design

**Images.** A mini-transaction that has 6,000 bytes of operations on a page logs the page's zstd image instead. That is an ordinary operation which initializes the page, so
slices, replicas and the archive need nothing new. A checkpoint copies it into the run file without decoding it. Compression takes about 30 µs under the page's latch. A
mini-transaction that holds the allocator's latch logs no image, because that would serialize all loads.

**Frames.** The writer compresses a batch once, and every link sends those bytes. A node keeps them beside the decoded frame, in one allocation that counts toward its redo
memory, and writes them to the journal and later to the retained log.

| Question | Choice | Why |
| --- | --- | --- |
| Which batches? | Those of 4 KiB or more, while another is in flight | A lone commit waits for nothing new, and a shorter frame takes a journal block anyway. |
| Which thread? | The volume's below 12 KiB, and otherwise a helper that is started on first use | zstd takes about 2.5 ns a byte, so a short batch costs less than two wake-ups. Batches that arrive during a round leave together. |
| Log that does not compress | After a failed round, 16 times as much is not tried | A load's log is images. |
| LZ4 or zstd? | zstd | In a prototype, the journals took 295 bytes for an updated row with LZ4 and 201 with zstd, for 2.15 and 2.33 µs of the log threads. |
| Compress the retained log on each node? | No | It would cost six compressions. Keeping the writer's bytes costs a third more memory for the frames. |

## Who may read what

Frames need no agreement: each link looks at its peer's version, and a node's files are its own. Images are in the log, so every reader must support them.

- The marker carries the redo version, and 0.2.1 refuses a higher one everywhere. So the opening decides. It raises the version only if every member and every node of a slice has answered
  with protocol version 6. A controller's opening never raises it, since the next writer may be older.
- A replica of 0.2.1 may subscribe at any time. Refusing it would look like a dead writer. The writer stops logging images instead, and accepts it once the last one has committed.
  The stop must last: a replica that reconnects fetches the gap from the nodes. A gap that reaches into an earlier epoch has the marker, at which that replica clears its cache.
- An image's manifest and a clone used to name the node's own highest version. That would have kept old nodes from restoring any backup as soon as one archiver was upgraded. They now name the volume's.
- The opening sees only the nodes that the volume has. A node of 0.2.1 that got a slice later fetched its pages, counted as complete, and refused the log. The status said `current` while the
  log members kept all log, 133 MB after 40 s. No answer was wrong. The controller now gives such a node no slice, and starts no slicing beside one.

A volume that opens while a node is down stays at version 1 until its next opening. Raising it within an epoch would need a new kind of log entry, and was not built.

## Results

Single runs on a busy machine, so only bytes and CPU time count. Each is the sum of six nodes.

Two `COPY` streams of 173 MiB of pages. Images cause all of this difference, since that log is not compressed again.

| For each byte of pages | Log | Journal | Retained log | Page files | All writes | Storage CPU, µs a KiB | Compute CPU, µs a KiB | Disk space of one copy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.94 | 5.7 | 5.2 | 3.2 | 16.9 | 35 | 13.7 | 0.55 |
| Images | 0.43 | 2.7 | 2.2 | 2.0 | 9.7 | 24 | 17.3 | 0.36 |

`write-scaling` at the small scale and 8 units, at 76,000 to 91,000 rows/s with 8 MiB of redo memory. It logs no images. At this rate many batches are alone or short, and stay as they are.

| For each row | Journal | Retained log | Merges | Folds | All writes | Storage CPU, µs | Compute CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 594 | 505 | 64 | 140 | 1,461 | 13.2 | 12.6 |
| Frames | 349 | 272 | 112 | 138 | 1,041 | 13.3 | 13.0 |

The compressed copies take redo memory, so checkpoints are smaller. Here more of them were probably tiny enough to be merged.

The new schedules made `NodeLimitsTest.FoldsThatHaveFailedTogetherAreRepeatedInTurn` fail, and 96 seeds showed that it had passed by chance: 14 failed, and 9 with tiers of merges as before.
A repair stored the first pages of the next partition before the last one was folded, and those took the fold's room. It now waits at a partition's end while space is low. Then 4 seeds fail,
all with at most 1,050 KiB free beside partitions of 500 KiB, which is at the edge of the README's known issue.
That is no regression. With seeds 0 to 95 and the test's eight amounts of free space in turn, 0.2.1 fails seeds 64, 79, 80 and 81, and this code 8, 24 and 56.


## Memory after a peak

The zstd contexts outlived a peak, and so did the allocator's cache in each thread that compression and bulk reads start. The release of idle memory now frees the contexts and flushes the allocator's
cache in the workers and in the volume's threads, and unmaps the cached stacks of the latter. The three were not measured separately. The table gives KiB beside the pool at one unit, one run for each
figure. The peak is that of `test_every_consumer_returns_its_memory_after_a_peak`, which allows a growth of 6,144.

| | Growth over the peak | Idle after a start | Idle after a scan and an update |
| --- | --- | --- | --- |
| 0.2.1 | 5,360 | 860 | 3,952 |
| Without the release | 6,896 | | |
| With it | 4,016, 4,144, 4,692 | 696 | 3,872 |
