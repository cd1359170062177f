# Measurements against earlier releases

A local cluster's storage nodes went from 640 MiB to 64 MiB, and got deltas and a retained log. These runs show what all changes since 0.1.0
cost together. `docs/performance.md` has the method and the current figures.

## Alternating on-sales

`onsale --scale full --data-mib 1536 --variant peak-only --ramp-seconds 40 --peak-seconds 15`, each commit with its own defaults and load generator.
Every check passed. Times are in ms.

| Figure | 0.1.0 (cfbb598) | 1cb3558 |
| --- | --- | --- |
| Worst 5-second p99 | 3.2, 3.7, 3.3 | 3.0, 3.7, 3.6 |
| p50 of the peak | 0.11, 0.13, 0.13 | 0.16, 0.14, 0.16 |
| p99 of the peak | 1.8, 2.1, 2.1 | 2.2, 2.0, 2.2 |
| p99 of reads | 0.54, 0.69, 0.67 | 0.88, 0.98, 0.98 |
| p99.9 of `COMMIT` | 2.0, 2.8, 2.6 | 4.2, 4.0, 6.4 |
| Largest size, units | 24 | 22 |
| Stolen CPU, s | 0.3, 1.1, 1.3 | 2.7, 0.9, 0.8 |
| Loading the data, s | 16.8 | 45.1 |
| Disk space after the first run, GiB | 13 | 17 |

On another machine, 35036b6 loaded that data in 30.1 s with 640 MiB for each node, and the 4 GB in 85.5 s with 64 MiB. Those are about the same
rate, so memory does not explain the [slower load](bulk-load.md#with-storage-format-2).

## Open

- The whole cycle on 35036b6 had two seconds of slow commits, with only 3.6 s of stolen CPU. It ran without `--stall-ms`, so the disk cannot be told from
  an event loop.
- Write transactions fell from 5.5 to 4.2 times the peer, and a point read's CPU time rose from 0.48 to 0.56 of the peer's. The two series ran on different
  machines and did not alternate. Neither change was profiled.
- The first `compare --variant bulk` ended after its COPY case, because a file vanished while it removed the peer's log copies. The `find -delete` that prunes
  them had probably outlived its shell. The second ran on a contended host, so the index build has no quiet figure.

## The on-sale on 0.1.0

Commit a57b2f0. 20,000 sessions and 40,000 transactions/s, with automatic sizing. The chart is the first run, in steps of 5 s: means, and the
worst second's p99.

![The timeline of the run](onsale-0.1.0.svg)

| Run | Data at the start | Stolen CPU | Worst 5-second p99 | p99 of the ramp | p50 and p99 of the peak | Largest size |
| --- | --- | --- | --- | --- | --- | --- |
| The whole cycle | 3,740 MiB | 50 s | **7.2 ms** | 2.2 ms | 0.15, 3.5 ms | 30 |
| `--variant peak-only` | 6,395 MiB | 277 s | **32 ms** | 10.2 ms | 0.24, 13.8 ms | 31 |
| `--variant peak-only` | 7,499 MiB | 86 s | **8.5 ms** | 4.9 ms | 0.18, 4.2 ms | 29 |
| `--variant peak-only --units 64` | 5,156 MiB | 685 s | 51 ms | 36 ms | 0.46, 14.8 ms | 64 |

`peak-only` has the whole ramp and peak. The runs shared one database, which each enlarged. In all four, no connection closed, no
transaction failed, and every check passed. The host disturbed the fixed run too much for a comparison.

Three alternating pairs with `--variant peak-only --ramp-seconds 40 --peak-seconds 10` compare the two. The ratio of the medians is 1.9, and
those of the pairs are 2.3, 0.5 and 1.9.

| Size | Worst 5-second p99 of each run | Stolen CPU |
| --- | --- | --- |
| Automatic | 7.9, 3.8 and 6.9 ms | 9 s with the data load, 1.5 and 3.6 s |
| 64 units | 3.5, 7.0 and 3.6 ms | 1.0, 3.5 and 0.4 s |

In the whole cycle:

| Figure | Result |
| --- | --- |
| Reads, and writes: p50, p99 | 0.11, 1.2 ms; 1.3, 5.3 ms |
| Unit-seconds | 7,997: 1.43 times those of the smallest fixed sizes |
| From the end of the load to 2 units, with the sessions open | 44 s |
| Memory and CPU | At most 90% of the cap, and 101% of the units over 5 s |
| Cores at the peak | Compute 4.1, gateways 5.5, storage 2.2, clients 5.8 |
| Holds that got seats, checkouts that sold some | 99.9%, 100% |

## Higher rates on 0.1.0

Figures of 0.1.0, one run for each row.

| Command | Stolen CPU | Result |
| --- | --- | --- |
| `compare --variant onsale --rate 110000 --time-scale 0.5`, on commit `1aa79fa`: Tusker at 64 units, 2,000 sessions | 29 s for both | Worst p99 9.7 ms at 110,000/s, 8.2 ms at **132,000/s**, and 36 ms at 158,400/s |
| The same: the peer, with 256 or 96 sessions | | 4.7 ms at 21,496/s, 7.4 ms at **25,795/s**, and 410 ms at 30,954/s. The ratio is **5.1**, in steps of 20% with peaks of 6 s. |
| `onsale --variant peak-only --rate 100000 --peak-seconds 12 --processes 8`, with libpq 18: automatic sizing, 20,000 sessions | 23 s | The rate is sustained at 33 units without an error. Worst p99 **26 ms**, at the end of the ramp, where the clients also open sessions and their own delay has a p99 of 4 to 11 ms. |

## 0.1.0 beside PostgreSQL 18.6

`compare --time-scale 0.25`, so runs of at most 3 s, on commit `1aa79fa`, with 55 s of stolen CPU in 460 s. Figures are the median of
three, with the range. The first four rows are from `--variant write --time-scale 0.42` on commit `c494176`, on another machine of the
same kind, with 6 s stolen. The data
is pgbench's at scale 270 (4 GB). Where two numbers of clients are given, they are Tusker's and the peer's best.

| Case | Tusker, each second | Peer, four of six copies | Ratio |
| --- | --- | --- | --- |
| Write transaction, 768 and 256 clients | 126,451 (124,169-127,155) | 23,158 (19,741-25,637) | 5.5 |
| The same against a single copy, 128 clients | | 32,694 (28,340-35,058) | 3.9 |
| Write transaction, one client | 844 (807-927) | 643 (526-716) | 1.3 |
| pgbench TPC-B, 64 and 256 clients | 14,098 (10,562-19,898) | 8,576 (8,539-8,946) | 1.6 |
| Point read, prepared, 64 clients | 323,700 (322,997-341,918) | 261,623 (241,511-275,163) | 1.2 |
| Its CPU time, with the gateways | 28.7 us | 60.2 us | 0.48 |
| Point read, unnamed statement, 64 clients | 345,647 (342,082-362,714) | 142,821 (135,993-145,531) | 2.4 |
| Point read, simple protocol, 64 clients | 366,439 (335,491-397,692) | 163,154 (160,807-169,426) | 2.3 |
| The same, 128 and 128 clients | 437,548 (421,973-438,709) | 151,021 (150,330-158,397) | 2.9 |
| Pipelines of ten point reads | 174,352 (167,493-188,022) | 88,307 (88,099-89,093) | 2.0 |
| One hot row, autocommit, 32 clients | 34,577 (32,673-35,078) | 761 (759-766) | 45 |
| The same, 256 and 4 clients | 59,831 (54,300-70,387) | 844 (798-865) | 71 |
| One hot row, pipelined transaction | 32,069 (31,846-32,476) | 753 (739-798) | 43 |
| One hot row, interactive transaction | 4,887 (4,539-5,240) | 657 (652-726) | 7.4 |
| One advisory lock, interactive | 1,109 (1,101-1,163) | 741 (730-772) | 1.5 |
| COPY, rows | 1.45 M (1.40-1.79) | 0.70 M (0.67-0.78) | 2.1 |
| Index build, rows | 2.04 M (2.03-2.25) | 1.85 M (1.79-1.85) | 1.1 |
| Scan with aggregate, rows | 9.2 M (7.3-10.3) | 5.4 M (5.0-5.7) | 1.7 |
| sysbench `oltp_read_write`, 192 and 192 clients | 10,191 (9,226-10,667) | 5,042 (4,441-5,372) | 2.0 |

With 32 clients, the hot row does one update for each client and commit round trip: 32 in 0.93 ms, where the target needs 0.84 ms.

## What the correctness fixes after ce991b7 cost

`onsale --scale full --variant peak-only` on `ce991b7` and on `d2beb76`, which lacks the last few fixes of `c96bea4`: alternately, three runs each, in that order. No connection
closed, no transaction failed, and every check passed. The compute uses about 4% more CPU. The host was contended, so these runs show no difference in latency.

| Figure | `ce991b7` | `d2beb76` |
| --- | --- | --- |
| Worst 5-second p99, ms | 35, 369, 15 | 168, 6.5, 3.6 |
| p50 of the peak, ms | 0.18, 0.22, 0.16 | 0.23, 0.19, 0.17 |
| p99 of the peak, ms | 3.2, 6.0, 2.6 | 5.3, 3.0, 2.6 |
| The compute's cores at the peak | 4.35, 4.37, 4.28 | 4.39, 4.55, 4.53 |
| The virtual CPUs' wait for the host, s | 133, 101, 6 | 109, 29, 4 |

## Against release c96bea4

New clusters now archive by default. The question was whether that and the other changes up to `94d8fa0` slow the on-sale. That commit does not have the default yet,
so its clusters got `--archive-dir` inside their data directory, which is what the default does. `c96bea4` ran without an archive, as its default is.

`onsale --scale full --variant peak-only --data-mib 1536 --ramp-seconds 45 --peak-seconds 60`, alternately, `c96bea4` first. Each run had a new cluster, and the load generator
of `94d8fa0`. No connection closed, no transaction failed, and every check passed.

| Figure | `c96bea4` | `94d8fa0`, with an archive |
| --- | --- | --- |
| Worst 5-second p99, ms | 4.0, 34, 14 | 6.7, 6.7, 3.4 |
| That window's first second | 30, 2, 61 | 2, 34, 93 |
| Stolen CPU in that window, s | 3.0, 0.04, 0.03 | 1.6, 6.7, 0.06 |
| Stolen CPU in the run, s | 5.5, 2.0, 5.1 | 3.6, 42, 0.8 |
| p50 of the peak, ms | 0.17, 0.17, 0.15 | 0.14, 0.24, 0.16 |
| p99 of the peak, ms | 2.4, 2.5, 5.2 | 2.3, 4.1, 2.5 |
| Slowest write, ms | 76, 117, 84 | 22, 25, 12 |
| Cores at the peak: compute | 4.50, 4.49, 4.26 | 4.19, 4.32, 4.25 |
| Gateways | 6.00, 6.02, 5.99 | 6.01, 5.78, 6.02 |
| Storage | 2.24, 2.30, 2.14 | 2.37, 2.50, 2.43 |
| Largest size, units | 26, 28, 28 | 25, 29, 28 |
| Unit-seconds | 2,225, 2,266, 2,172 | 2,143, 2,256, 2,206 |
| Storage's reads for each transaction, KB | 1.8, 1.8, 1.9 | 2.6, 2.6, 2.6 |
| Its writes, KB | 5.5, 5.5, 5.5 | 5.9, 5.8, 5.8 |
| The cluster's directory at the end, GiB | 18.1, 18.1, 18.1 | 19.8, 19.9, 19.8 |
| The whole case, with loading and checks, s | 137, 133, 142 | 142, 151, 151 |

Latency is no worse. The ranges of the p99 overlap, so these runs do not show a gain either. Storage uses 8% more CPU, and loading and checking take 5 to 18 s longer.
The archive is the likely cause of both, but no run separated it from the other changes.

Two of the old release's worst windows had almost no stolen CPU, and each of its runs had a write above 75 ms. The new runs had none above 25 ms. The cause is not known.
`94d8fa0` precedes the session's undo log and the warm standby, so their cost is not in these figures.

## Storage format 3 against release c96bea4

Run files, write pacing, session state at the gateways and wait events all add work to the on-sale's path, and were each measured only on a busy machine. So `d3ef1e3`, which has all four, alternated with `c96bea4`
on an otherwise idle one. Each run had a new cluster with its release's defaults, and the same load generator: `onsale --scale full --variant peak-only --data-mib 1536 --ramp-seconds 35 --peak-seconds 40`.
Every check passed. Together they cost no CPU that three runs can show, though polling hides small changes. The median is slightly higher in each pair.

| Figure | c96bea4 | d3ef1e3b |
| --- | --- | --- |
| Worst 5-second p99, ms | 156, 8.45, 38.9 | 5.25, 5.89, 6.91 |
| Stolen CPU in the whole case, s | 2.3, 10.1, 26.9 | 4.3, 3.9, 12.1 |
| Worst second's p99, ms (its index; the peak starts at 36) | 217 (9), 11 (32), 113 (14) | 6.91 (1), 9.73 (51), 7.81 (38) |
| p99 of the ramp, ms | 3.07, 5.5, 6.66 | 3.58, 2.88, 4.74 |
| p50 of the peak, ms | 0.212, 0.172, 0.216 | 0.224, 0.220, 0.236 |
| p99 of the peak, ms | 3.26, 3.07, 3.52 | 2.94, 3.46, 3.84 |
| Slowest commit, ms | 201, 23, 143 | 12.5, 32.3, 13.6 |
| Cores at the peak: compute | 4.49, 4.40, 4.47 | 4.41, 4.47, 4.34 |
| Gateways | 6.01, 5.97, 5.95 | 6.02, 6.01, 5.94 |
| Storage | 2.32, 2.23, 2.28 | 2.18, 2.40, 2.38 |
| Clients | 6.26, 6.21, 6.33 | 6.18, 6.30, 6.31 |
| Mean units at the peak | 23.3, 23.2, 23.6 | 23.2, 23.7, 24.1 |
| Storage's bytes read for each transaction | 1684, 1655, 1624 | 974, 1876, 1784 |
| Its bytes written | 5297, 5361, 5271 | 4434, 4734, 4657 |
| Disk bytes for each page byte, with journals and retained log | 10.4, 10.4, 10.3 | 6.99, 6.98, 6.98 |
| MiB in pages/ | 10443, 10437, 10445 | 4710, 4735, 4725 |
| MiB in retained/ (journal 672 and reserve 96 in all) | 6060, 6014, 6016 | 6045, 6041, 6012 |
| The whole case, with loading and checks, s | 109, 111, 113 | 115, 113, 117 |

## 0.2.0 against release c96bea4

Replica reads, `SERIALIZABLE` and encryption could each slow the on-sale, even when unused. So `5ef25d7`, which has all three, alternated with `c96bea4`, that one first. Each run had a new cluster with its release's defaults,
and the load generator of `5ef25d7`: `onsale --scale full --variant peak-only --ramp-seconds 60 --peak-seconds 60`. That is all of the data, but a third of the peak, and no decay. Every check passed.

| Figure | c96bea4 | 5ef25d7 |
| --- | --- | --- |
| Worst 5-second p99, ms | 86, 10.8, 270 | 4.48, 4.35, 22.5 |
| Stolen CPU in the run, s | 804, 72, 100 | 2.7, 1.2, 283 |
| In that window, s | 48, 13, 0.3 | 0.02, 0.03, 30 |
| p50 of the peak, ms | 2.94, 0.248, 0.304 | 0.224, 0.148, 0.752 |
| p99 of the peak, ms | 39.9, 4.22, 5.25 | 3.46, 2.62, 10.5 |
| Slowest write, ms | 467, 35, 377 | 21, 14, 59 |
| Cores at the peak: compute | 3.79, 4.46, 4.21 | 4.52, 4.21, 4.01 |
| Gateways | 3.85, 5.88, 5.57 | 6.01, 6.02, 4.71 |
| Storage | 2.27, 2.53, 2.45 | 2.65, 2.40, 2.48 |
| Largest size, units | 28, 27, 27 | 22, 23, 23 |
| Unit-seconds | 2,653, 2,402, 2,416 | 2,191, 2,261, 2,329 |
| Disk reads for each transaction | 0.080, 0.117, 0.111 | 0.211, 0.207, 0.175 |
| Storage's bytes read for each transaction | 1,876, 2,178, 2,134 | 1,873, 1,750, 1,645 |
| Its bytes written | 5,355, 5,502, 5,486 | 4,972, 5,031, 4,758 |
| MiB in pages/ | 25,994, 25,739, 25,757 | 11,607, 11,600, 11,669 |
| Disk bytes for each page byte | 7.43, 7.61, 7.87 | 4.35, 4.29, 4.69 |

The runs show no regression in latency or CPU. They do not show a gain in latency either: all three runs of the old release had a contended host, and only one of the new. One result is independent of that: the old release's 270 ms came
early in the ramp, with almost no stolen CPU, like its stalls in the two comparisons above. Pages take 55% less disk. The cost is nearly twice as many disk reads, of fewer bytes in all.

### Other cases, before and after their fixes

These did not alternate, and each is one run.

| Case | ca7a6ed | Later |
| --- | --- | --- |
| The `DELETE` of `--variant bulk`, at the peak | Unfinished after more than 200 s | 47.5 s on `9c323bd`, which reads index leaves ahead |
| The other steps' worst second, ms: `copy`, `index`, `concurrent_index`, `backfill`, `report` | 6.1, 6.1, 9.2, 13, 3.6, with 13 s stolen | 9.7, 8.1, 15, 18, 5.5, with 32 s stolen |
| `growth --variant warming` | 113 MiB/s | 115 MiB/s on `9c323bd`. Its adaptive window does not apply to `tusker_prewarm`. |
| `write-scaling`, thousands of rows a second | 413, 497, 454, with 113 s stolen | 433, 534, 421, with 1 s |
| The worst of the large statements, over PostgreSQL's time | 160, for array assignment, on a busy machine | 5.8 on `5ef25d7` |

A login storm with ten client processes on ten CPUs opened only 16,053 of 20,000 sessions in 16 s. Four processes on 14 CPUs opened all in 12 s, so the clients limit that figure at least in part.
