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

[An index into the log](#the-other-layout-an-index-into-the-log) was built later. Two more were rejected without being built:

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

Decompression is small beside a disk read with any of them. zstd 1 would add half to the CPU time of a bulk load, and gains 6% of space on random keys. So checkpoints, merges and ordinary folds use LZ4, and only the dense pass
of an idle or scrubbed volume uses zstd 1, after a transform of tree pages that subtracts each slot and key from the next. The encoder restores and compares each transformed page, which is simpler than proving that no cells overlap.

Six copies of an on-sale with 733 MiB of pages took 2,014 MiB after its peak, and 958 MiB two minutes later: 2.75 and **1.31** bytes for each byte of pages, without journals and retained log.
The transform's own share was not measured again; zstd 1 alone would give 1.47 by the table above. The pass starts from the existing sweep of idle volumes, so it adds no timer.

## Choices within the design

| Question | Choice | Why |
| --- | --- | --- |
| Filters | None. An exact index takes 8 bytes for each entry, and lives in the page cache. | The index also validates cached pages and lists changed ones. |
| Merging an entry | Its checksum is verified, and its pieces are concatenated without decompression. | Copying it unverified would make a passing wrong read permanent, on all nodes at once. |
| A damaged index block | Every page id in its range is unknown until a peer's image hides it. | Nothing is ever discarded, so a fault that passes needs no rule of its own. |
| The billed size | The compactor counts the pages of changed partitions from their indexes, and then publishes the root. | A checkpoint that reads nothing cannot know whether a page is new. Waiting for the next checkpoint left the size a checkpoint behind. |
| The root | In the journal, about 50 bytes for each file. Partitions grow from 32 to 256 MiB with their page ids. | One publication, as in format 2. Equal partitions would be 12,000 at 400 GB, beyond the 4,096 open files; these are 1,763. A separate file for the partitions would shrink only the root, and could be damaged on its own. |
| A file's name | Its writer's volume id and a random number, both in the record | Roots can share a file. A counter repeats after a rebuild or a rollback. The number also seeds each block's checksum. |
| Room for encryption | A key id and a salt in the header and the record. `BlockSealer` appends every block's tag. | No read depends on the header, which has one copy. |
| Slices | The root names the slice, and a partition spans that many more page ids | Renumbering the pages would reach their checksums and redo. |

The simulator found three faults of the first version. Checking a leaf for a peer read every index from the disk, and repairs after a device fault then timed out. Pages from peers
stayed in their buffer after a failed write, and blocked the publication that would have freed a full disk. And the folds after a drop used up the reserve before they were published.

## The other layout: an index into the log

The commit "Try an index into the log in place of sorted deltas" leaves redo in LSN order, and its runs hold only each record's offset and length. Its log stands in for the retained log, so those writes are not counted.
It has no restart and no garbage collection. "First version" is the commit "Settle the run file format for encryption, sharing and slices", and "sorted runs" is "Write new pages to base files, compress idle ones with zstd, and pace merges".

Each row is one run of `onsale --variant peak-only` at a load average of 50 to 145, so only the counters of one node are given: over the data load, or over 40 s near the end of the peak. Reads include background work. All checks passed.

| Load | Layout | Written / log | Read / log | Reads for each MB |
| --- | --- | --- | --- | --- |
| Random keys, 160 MiB, 2,000/s offered | Index into the log | 1.03 | 18.5 | 4,100 |
| | First version | 2.64 | 3.85 | 214 |
| | Sorted runs (chosen) | 1.80 | 2.84 | 203 |
| The plain on-sale, 768 MiB, 8,000/s offered | Index into the log | 0.38 | 2.47 | 507 |
| | First version | 0.83 | 1.03 | 54 |
| | Sorted runs | 0.65 | 0.73 | 47 |
| Loading the plain on-sale's tables | Index into the log | 0.47 | 0.36 | 46 |
| | First version | 1.27 | 1.18 | 47 |
| | Sorted runs | 0.48 | 0.36 | 44 |

A MB of sequential transfer takes this disk 0.4 ms, and a random read 12 us at its full rate. On random keys the index saves 0.3 ms of writes for each MB of log, and adds 47 ms of reads. New pages are images in both layouts, so a bulk load does not tell them apart.

## Tuning

| Change | Reason | Result |
| --- | --- | --- |
| New pages go directly into base files | A bulk load wrote each page to a run, a merged run and a base file. | The load above writes 0.48 of its log instead of 1.27, and that of random keys 0.85 instead of 2.08. Beyond 512 extra files, about 6 GB, they are folded once more. |
| A first tier of 12 runs | A missed page has not changed since its eviction, so it is rarely in the newest runs. | Alone it was a mistake for small volumes. `RandomUpdates/commits:40000` wrote 2.0 times its log, but a page then took 4.4 reads. |
| That tier ends once it has an entry for each page of the volume, and reads trigger reviews after 1,024 pages instead of 4,096 | The same benchmark | 2.2 to 2.3 times the log, and 2.8, 2.5 and 2.6 reads, merges included. |
| A saved read is worth 12 KiB of merging instead of 4, and such a merge may end at a running fold | Paced folds overlapped, and barred every merge that reached the newest run. | Random keys over 300 MiB had reached 3.0 to 4.6 reads for a miss, at 5,000/s. The long run below, at 1,000/s, has 2.1. |
| Merges are paced, and files are freed in steps | All six copies merge and delete at the same moment. | Not measured alone. |
| Redo's page ids are sorted once, and the checkpoint prefetches records | Indexing and collecting redo took a quarter of the background threads' time. | Not measured alone. |

Overwriting a file cost 0.37 to 0.42 ms for each MiB, against 0.42 to 0.58 for a new one and 0.1 to free it. Recycling replaced files might thus save 7% of the disk's time at 8,000/s. It was not built.

### Sixteen minutes

Random keys at 1,000/s on a RAM disk, while the volume grew from 310 to 790 MiB, before the first tier's early end. A node folded 57 times in the last 800 s. It had at most 12 runs and 82 MiB of resident memory, and never limited the log.

| Through second | 321 | 481 | 641 | 801 | 962 |
| --- | --- | --- | --- | --- | --- |
| Written / log | 2.25 | 2.54 | 2.46 | 2.76 | 3.15 |
| Reads for a miss | 2.03 | 2.03 | 2.08 | 2.19 | 2.21 |
| Misses with more than three | 12% | 11% | 11% | 12% | 13% |
| Disk bytes / page bytes, one copy | 1.04 | 1.05 | 1.02 | 1.02 | 0.94 |

### Full scale

`bench/run_case.py -- onsale --scale full --style random-keys --variant peak-only --ramp-seconds 25 --peak-seconds 50` ran on an otherwise idle 32-vCPU machine, alternating the first version and sorted runs.
**Neither sustained 8,000/s.** The first version exceeded the run's limit of 200 s three times, and so has no figures. Sorted runs served 6,193, 5,915 and 6,952 a second, with a worst p99 of 19, 23 and 13 s and 5 to 10 s of stolen CPU.
Storage used 3 of its 6 cores. A transaction took 5 disk reads, 63 KB read and 67 KB written, but 1.2 to 1.9 disk writes.

[Earlier runs](random-key-benchmark.md#full-scale-the-default-page-store-against-run-files) of nearly the first version had 88 to 229 ms, with more bytes, 0.5 to 0.9 disk writes, a ramp of 40 s and another machine. The cause of the difference is unknown.

With the first tier's early end and a ramp of 40 s, on a third machine, one run of each setup served the whole rate and passed its checks:

| Setup | Worst 5-second p99, ms | The peak's p50 and p99, ms | Stolen CPU in the run and in the worst window, s | Storage's cores, of 6 |
| --- | --- | --- | --- | --- |
| Defaults | 51.2 | 8.7, 41 | 58, 0.15 | 3.8 |
| Without an archive | 233 | 6.3, 176 | 4.2, 0.15 | 3.5 |
| On a RAM disk | 44, in the ramp | 2.7, 18 | 58, 30 | 5.2 |

The shared disk is the limit. Its reads took 0.6 to 1 ms at 40,000 a second, and 1.1 to 2.9 ms from 45,000 on, beside 500 MB/s of writes. In the second run, the database had only 37 units
just before its worst window, well into the peak, and the misses rose from 12,000 to 19,000 a second. A margin this small may explain the collapses above, but the code, the ramp and the machine all differed.

## Open

1. **Latency with random keys,** as above. 50,000 misses/s and the highest rate at a p99 of 100 ms are unmeasured.
2. **Reads for a miss** are below three only on average. A strict bound needs at most two runs for each partition.
3. **400 GB** is only estimated. Each plan visits every partition of every run.
4. **The limit on the log's rate** falls by a tenth with each run. No measured load is known to have reached it.
5. **The log is written twice,** to the journal and to the retained log.
6. **Shared files** have no reference counts yet, and prewarming has the priority of misses.
