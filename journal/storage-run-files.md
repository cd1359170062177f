# Run files: a page store for random writes

## Problem

Format 2 keeps two runs of deltas for each leaf of 512 pages, and a checkpoint reads and rewrites the newer one. That assumes a few hundred bytes of redo
for each page in each checkpoint. With [random keys](random-key-benchmark.md) over 2 GiB, a checkpoint has 11 MB for 260,000 pages. It visits every leaf
for about 40 records, and rewrites its map blocks too. A node then writes 6.8 times its log, in 460 writes for each MB. All of that precedes
the release of redo memory, so commits wait for it.

## Roofline

At 8,000 transactions/s, a node gets 20 MB/s of log and serves 2,600 reads/s. Every node merges all redo, but serves only a sixth of the misses. So a further read for
a miss is cheaper than a further pass over the redo.

| For each byte of log | Written | Read |
| --- | --- | --- |
| Journal and retained log | 2 | 0 |
| The checkpoint's run | 1 | 0 |
| Each tier of merges | 1 | 1 |
| A fold at 4,000 bytes for each page, with images compressed to 0.68 | 1.4 | 2.4 |

A 2 GiB volume has 95 checkpoints between two folds of a partition. With four runs to a tier, redo passes about two tiers, so the page store should write at most 4.4 times the log, in 9 writes of
512 KiB for each MB. Six nodes on one disk then write 770 MB/s of its 1.8 GB/s. Format 2's measured traffic at that rate would be 1,060 MB/s and 155,000 operations/s, on a disk that does 80,000 reads/s.

## Layouts

All but format 2 are settings of `RunOptions` in the commit "Add a page store of immutable run files, off by default". They share the files and the folds.

| Layout | Settings |
| --- | --- |
| Unmerged: runs stay until folds have emptied them. It has about the reads of an index into the retained log. | `runs_per_tier` 1000, `max_run_count` 4000, `merged_bytes_per_saved_read` 0 |
| Tiers of 2, or of 8 | `runs_per_tier`, and `merged_bytes_per_saved_read` 0 |
| Tiers of 4, and merges when misses read several runs (chosen) | The defaults |

Three more were rejected without being built:

- **An index into the retained log** saves one write. But a fold then reads each record of 400 bytes from another block, 2,500 reads for each MB, or scans all log for each partition.
- **A chain of deltas for each leaf** has a list of extents that grows with leaves times checkpoints. At 400 GB that is an extent for each record.
- **Run files under the page map of format 2** keep the checkpoint's reads, and add garbage collection.

## Measured

`tusker bench onsale --variant peak-only`, six nodes with 64 MiB each, data on a RAM disk. The machine had a load average of 100 to 230 on 32 cores, so latencies say nothing and
CPU times vary by 15%. Each row is one run. The ratios are those of one node in the last 70% of the peak, without its journal and retained log. Storage CPU is that of all six nodes over the whole peak.
A temporary counter gave the reads for a miss, without map and index blocks.

| Load and layout | Written / log | Read / log | Writes for each MB | Reads for each MB | Reads for a miss (share above 3) | Storage CPU, us a transaction | MiB on disk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Random keys, 2 GiB, 6,000/s offered for 130 s** | | | | | | | |
| Format 2 | 6.84 | 8.83 | 460 | 828 | 1.81 | 726 | 3,713 |
| Tiers of 4 | 3.65 | 5.63 | 7.0 | 341 | 2.49 (17%) | 382 | 2,584 |
| **Random keys, 512 MiB, 3,000/s for 70 s** | | | | | | | |
| Format 2 | 3.44 | 5.29 | 135 | 434 | 1.90 | 530 | 1,005 |
| Unmerged | 1.28 | 3.76 | 2.5 | 486 | 3.53 (40%) | 480 | 802 |
| Tiers of 8 | 2.78 | 4.65 | 5.4 | 307 | 2.20 (14%) | 404 | 607 |
| Tiers of 4 | 2.79 | 4.49 | 5.4 | 288 | 2.11 (10%) | 448 | 772 |
| Tiers of 2 | 3.57 | 5.13 | 6.9 | 262 | 1.90 (3%) | 415 | 676 |
| **The plain on-sale, 768 MiB, 15,000/s for 70 s** | | | | | | | |
| Format 2 | 1.47 | 0.75 | 18 | 27 | | 39 | 943 |
| Tiers of 4 | 1.71 | 1.57 | 3.3 | 17 | 1.01 | 38 | 402 |

| Bulk load | Layout | Written / log | CPU of a node, ms for each MB |
| --- | --- | --- | --- |
| The on-sale's tables | Format 2 | 1.03 | 7.0 |
| | Tiers of 4 | 1.16 | 6.9 |
| 512 MiB of incompressible rows, in two passes | Format 2 | 1.16 | 9.7 |
| | Unmerged | 1.83 | 10.0 |
| | Tiers of 8, 4 and 2 | 1.98, 2.35 and 3.11 | 10.8, 10.6 and 12.3 |
| 2 GiB of those | Format 2 | 1.33 | 10.4 |
| | Tiers of 4 | 2.69 | 12.5 |

One pair of the 512 MiB runs used the machine's real disk, which other work also kept busy. Format 2 served 2,286 of 3,000 transactions/s with a worst p99 of 19 s, and run files 2,856 with 6.4 s.

`volume_benchmark`'s `RandomUpdates/commits:40000` wrote 1.6 times its log instead of 4.6, at 1.3 reads for a page instead of 2.3. That run was far behind its schedule, and its synthetic redo may compress unusually well.
A node's peak resident memory was 85 to 104 MiB, against 93 to 99 in format 2.

Tiers of 4 and 8 are within the noise of each other; 4 has the fewer reads. Unmerged runs write least, but a miss's reads grow with the volume, and already cost more CPU than the merges that they save.

The random-key peaks wrote 1.5 to 2 times the log that makes a partition due for a fold, so folds were running. But the volume grows by a third meanwhile, and an hour's run is missing.

### Wrong guesses

- Merging was expected to dominate the CPU. In a profile early in the 512 MiB peak it took 3.4%, and writing runs 2.5%. Indexing redo in memory and collecting it for the checkpoint took 15%, and context switches 26%.
- Bulk loads were expected to gain. They lose, because a new page is written to a run and again to its base file, which only compression offsets.
- The gain on random keys is small until the volume is tens of times the redo memory.

## Codec

Each page compressed alone, from the page files of these runs, in thread CPU time on the same busy machine:

| Codec | On-sale: size | Compress, us | Decompress, us | Random keys: size | Compress, us | Decompress, us |
| --- | --- | --- | --- | --- | --- | --- |
| LZ4 | 0.40 | 7.5 | 2.2 | 0.67 | 7.4 | 2.0 |
| LZ4, acceleration 8 (chosen) | 0.44 | 5.5 | 1.9 | 0.69 | 3.6 | 1.6 |
| zstd -1 | 0.31 | 17 | 4.4 | 0.65 | 16 | 2.1 |
| zstd 1 | 0.245 | 36 | 16 | 0.65 | 21 | 2.2 |

Decompression is small beside a disk read with any of them. zstd 1 would add half to the CPU time of a bulk load, and gains 6% of space on random keys. So everything uses LZ4 for now, and six copies of the on-sale take 2.8 bytes
for each byte of pages. Reaching 1.5 needs zstd 1 for base files that have become cold. Each piece has a codec field for that.

## Choices within the design

| Question | Choice | Why |
| --- | --- | --- |
| Filters | None. An exact index takes 8 bytes for each entry, and lives in the page cache. | The index also validates cached pages and lists changed ones. |
| Merging an entry | Its checksum is verified, and its pieces are concatenated without decompression. | Copying it unverified would make a passing wrong read permanent, on all nodes at once. |
| A damaged index block | Every page id in its range is unknown until a peer's image hides it. | Nothing is ever discarded, so a fault that passes needs no rule of its own. |
| The billed size | The compactor counts the pages of changed partitions from their indexes, and then publishes the root. | A checkpoint that reads nothing cannot know whether a page is new. Waiting for the next checkpoint left the size a checkpoint behind. |
| The root | In the journal, about 40 bytes for each partition | One publication, as in format 2. At 400 GB it is an estimated 500 KB. |

The simulator found three faults of the first version. Checking a leaf for a peer read every index from the disk, and repairs after a device fault then timed out. Pages from peers
stayed in their buffer after a failed write, and blocked the publication that would have freed a full disk. And the folds after a drop used up the reserve before they were published.

## Before it can be the default

1. **Latency.** Time both formats alternately on a quiet machine with real disks, for an hour, and under 50,000 misses/s.
2. **Migration** from formats 1 and 2. The page file can be the bottom layer of each partition until its first fold. Clusters that mix formats are untested.
3. **The format.** Encryption needs a salt in the header and a tag instead of the entry's checksum. Branches need a volume id in `RunFileRecord`, and reference counts. Slices need partitions that follow their stripes.
   A start does not yet check the run files' headers. Then add a fixture to `tests/formats`.
4. **zstd** for cold base files, and a fold of idle partitions.
5. **Bulk loads** should write a partition's first base file directly.
6. **Reads for a miss** are no longer at most three. Index blocks that are not cached are read one run after another.
7. **Priority on the disk** is only a bound on merges and a pause after their writes. Replaced files are removed at once, which on a file system with `discard` delays the journal.
   The limit on the log's rate has a unit test, but its smoothness is unmeasured.
8. **400 GB** is only estimated: 2 MB of directories for the base files, up to 0.2 MB for each run, and 6 MB for the partitions and the root. These and 6 MiB of merge buffers are
   not charged to the node's 64 MiB. Each plan visits every partition of every run.
9. **The log is still written twice,** to the journal and to the retained log.
10. **Metrics** for runs and merges are missing. Three process tests assume format 2's files: `test_damaged_pages_are_repaired`, `test_a_dropped_table_gives_its_disk_space_back` and
    `test_an_interrupted_clone_leaves_nothing`. Most other process tests have not run on this format.
