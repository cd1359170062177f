# The on-sale with random keys, and its roofline

## Problem

The plain on-sale writes 250 bytes of log for each transaction, to clustered keys, and its hot set fits the pool. It cannot show what
the page store does under random writes and misses. `onsale --style random-keys` is the load for that.

## Choices

| Question | Choice | The alternative |
| --- | --- | --- |
| Schema | One table with its own mix | The seven tables with UUID keys keep the sections' hot rows, whose lock waits would hide the page store. |
| Loading | In key order, in two passes: a random 70% of the rows, then the rest. Indexes are built afterwards. 422 MiB were ready within 20 s. | Random order is the overload itself. One ordered pass leaves full leaves, so nearly every insert of a short run would split one. Neither was run. |
| Accesses | Uniform | With skew, "twice the pool" has no single meaning. The plain on-sale has the skew. |
| Scaling down | The maximum size follows the data, so that the pool always holds half | A smaller unit would keep the CPU, but 16 MiB is the smallest. Below 256 MiB of data, 8,000/s is limited by the compute's CPU instead. |

The freshly built indexes split more in the first seconds than they do later, so a short run overstates the log.

## Roofline

A transaction averages 0.8 updates and 0.4 inserts. An update changes five leaves (the row's, and two in each of two indexes), and an insert six: 6.4 random
leaves. The limits are those of one disk for all six nodes (80,000 random reads/s, 1.8 GB/s of sequential writes), six cores for storage, and 16 for the compute and gateways.

The measurements are two runs of `c96bea4`, offered 8,000/s, with 263 MiB of data at 8 units and 422 MiB at 12. The machine was overloaded by other work, with 14 and 29 s of CPU stolen, so the
byte counts are reliable and the times are not. They served 5,757 and 6,406 a second, and the worst p99 was 6.8 and 4.3 s and still rising.

| For each transaction | Least | The rate that it allows | Measured | The rate that it allows |
| --- | --- | --- | --- | --- |
| Log | About 1,400 bytes: new and old values of 550 bytes and four index entries for an update, a row and five entries for an insert | | 3,292 and 3,227 bytes | 12,900/s under `--shared-log-mib-per-second` |
| Page misses | 0.7, if only the table's leaves missed, half of the time | | 1.55 and 1.78 | |
| Disk reads | One for each measured miss | 45,000/s | 4.5 and 5.2 | 15,000/s |
| Bytes read | 13 to 15 KB | | 53 and 59 KB | |
| Bytes written, six copies | 20 KB for the journals, and 39 KB if the measured log is written once more. With the least log, 17 KB. | 46,000/s; 107,000/s | 59 and 64 KB | 28,000/s |
| The same with an image for each changed leaf | 315 KB | 5,700/s | | |
| Storage CPU | About 90 us (estimated): 25 for each miss, and 1.3 for each leaf on each copy | 67,000/s | 533 and 711 us | 8,400/s |
| Compute and gateway CPU | About 100 us (estimated): 2.2 round trips, the misses, and 6.4 descents | 160,000/s | 263 and 304 us | 53,000/s |

Reads and writes share the disk, so with today's log and misses its roofline is about 23,000/s, and the measured traffic allows 10,000/s. Storage's CPU binds first.
These volumes are only 7 to 11 times a node's redo memory. At 2 GiB, a checkpoint has fewer records for each range that it rewrites, so expect more traffic there.

## Full scale: the default page store against run files

`onsale --scale full --style random-keys --variant peak-only --ramp-seconds 40 --peak-seconds 50` on commit `783e21e`, built with and without `-DTUSKER_RUN_FILES=ON`
([run files](storage-run-files.md)). The builds alternated on an otherwise idle 32-vCPU machine, the default first. Each run had a new cluster with default settings, so with an archive on
the same disk: 2,042 MiB of data, 20,000 sessions, and 8,000 transactions/s offered. Every run grew to 64 units.

| Figure | Default page store | Run files |
| --- | --- | --- |
| Transactions a second at the peak | 4,176, 4,098, 4,714 | 8,021, 8,023, 8,022 |
| Worst 5-second p99 | 43, 40, 40 s | 229, 88, 135 ms |
| p50 of the peak | 30, 30, 25 s | 16, 7.7, 13 ms |
| p99 of the peak | 41, 39, 39 s | 104, 47, 63 ms |
| Transactions dropped after 30 s | 85,875, 87,470, 53,606 | 0 |
| Failed checks | "no transaction failed"; in the third run also "every session opened" | None |
| Stolen CPU in the run, s | 8.8, 3.7, 1.1 | 2.2, 6.5, 1.6 |
| Stolen CPU in the worst window, s | 0.29, 0.07, 0.04 | 0.18, 0.18, 0.06 |
| Storage's cores at the peak, of 6 | 3.8, 3.3, 3.8 | 3.9, 3.6, 3.8 |
| For each transaction: storage's CPU time, us | 910, 795, 814 | 480, 447, 468 |
| Page misses | 1.5, 1.7, 1.3 | 1.5, 1.4, 1.5 |
| Disk reads | 9.8, 9.8, 9.6 | 5.5, 4.4, 5.7 |
| Disk writes | 4.8, 4.5, 4.9 | 0.54, 0.91, 0.61 |
| KB read | 100, 100, 100 | 74, 67, 75 |
| KB written | 103, 103, 104 | 71, 71, 71 |
| Bytes of log | 3,742, 3,867, 3,760 | 2,633, 2,633, 2,633 |
| Page files of six nodes at the end, MiB | 20,989, 21,114, 21,143 | 16,232, 16,385, 16,729 |
| Bytes of disk for each byte of pages | 10.2, 10.2, 10.1 | 8.4, 8.4, 8.6 |

Run files serve the whole rate, with 57% of the storage CPU time for each transaction, but still miss the 50 ms by 1.8 to 4.6 times. Stolen CPU does not explain that.
The default store falls behind during the ramp: between 4,500 and 6,000/s in two runs, and below 3,000/s in the third. Its p99 is bounded by the client, which drops an arrival after 30 s.

The roofline above predicted that storage's CPU binds first. Neither store used more than 3.9 of its 6 cores on average, so that is not confirmed; single threads and the disk's queue were not examined.
Run files still make 3 to 4 disk reads for each miss, background work included, against the roofline's one.

Limits of these runs:

- The peak lasted 50 s instead of 180, so they do not show that run files keep up in a steady state.
- The default store's costs are those of an overloaded system. Its log for each transaction is 43% higher although the page store does not write the log, and that was not investigated.
- Neither the highest rate at a p99 of 100 ms nor the peer was measured.
