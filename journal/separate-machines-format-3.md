# Storage format 3 on separate machines

## Questions

One machine cannot answer these. Its processes share one page cache, so a kill loses no unsynced write, and its storage nodes share one disk.

| # | Question | What one machine left open | Smallest cluster |
| --- | --- | --- | --- |
| 1 | Does format 3 keep every acknowledged commit through power losses and partitions, also during its migration from `c96bea4` and during slicing? | Only the simulator's disk has dropped unsynced writes. The real file system calls have not been tested that way. | Nine storage nodes, which slicing needs, two compute hosts and a recorder |
| 2 | What are the rates of misses and warming when each storage node has its own disk (targets 31 and 42)? | With random keys, the shared disk is at its limit, and three runs [collapsed](storage-run-files.md#full-scale). | Six storage nodes, a compute host and a client |
| 3 | Does the loss of the compute's host at the peak meet target 37, and do replicas on their own machines meet target 39? | A lost host was emulated by pausing processes, and replicas share the writer's CPUs. | The same, with a host for each compute, and enough clients for 40,000 transactions/s |
| 4 | Does repair scale from 6 to 30 storage nodes (target 43), and does the on-sale hold at the largest size that can be loaded (target 41)? | Repair was [measured](storage-slices.md#measurements) only under an artificial rate limit, and no database above 5 GB fits six times on the disk. | 30 storage nodes, a compute host and the clients |

## Method

Virtual machines with AMD EPYC processors, whose speed differs by up to a factor of two. Their traffic goes through tunnels that use their own CPUs, a round trip takes about 3 ms, and
every link between machines has TLS. `tusker configure` wrote the configurations. No cluster had an archive.

## 1. Power losses and partitions

**No acknowledged commit was lost, and no answer was wrong.** Commit `ca7a6ed2`, so without encryption. Nine storage nodes of 2 vCPUs in three zones, of which three also ran etcd and a controller,
two compute hosts, and a recorder with a gateway. Release `c96bea4` loaded 3,008 MiB, and the pool held at most 192 MiB.

A power loss here drops buffered writes that were not synced, but keeps direct ones, and the storage nodes write nearly everything directly. So it would have tested little. A preloaded library refused
`O_DIRECT`, which makes the nodes use buffered files, for all but the last power loss. As a control, an unsynced append to a file was gone on all three machines that had one. A power loss of this kind tears no
4 KiB block, and any fsync saves all renames, so those cases remain the simulator's.

Three loads ran together: the history checker, an on-sale of 500 transactions/s, and 16 clients that each rewrite one of 4.2 million rows and insert a receipt. After each run, every row's version and content
was compared with those clients' acknowledgements, which covers the cold pages that migration and slicing copy.

| Run | Faults | Checker's transactions; acknowledged writers | Acknowledged rewrites | Result |
| --- | --- | --- | --- | --- |
| Migration, 215 s. The zones restarted as the new release at successive power losses, and so did the computes. | 11 power losses of all storage nodes, 3 of them with both compute hosts; 1 of a zone; 3 partitions, one of them one-way | 152,505; 83,080 | 61,399 | No violation. Each copy's conversion was interrupted at least three times. |
| Slicing of that database into 64 slices, 175 s, at `--repair-mib-per-second 48` | 7 power losses of all storage nodes, 3 of them with both compute hosts; 1 of a zone; 3 partitions | 148,590; 82,211 | 67,992 | No violation. `db verify` found all 451,618 pages equal. |

Four of the second run's power losses of all nodes came while the slices were being built, and two after the log members had deleted their whole pages. Commits resumed 1.5 to 1.8 s after a power loss of the storage nodes, and
3.0 to 3.6 s after one that included the computes. The machines were off for 1 s of that. The longest gap, 7.1 s, was a power loss during a partition, when only four copies were reachable and five are needed.

## 2. Misses and warming

Commit `59f27686`. Six storage nodes of 4 vCPUs with 64 MiB each, compute hosts of 8 vCPUs, and a client of 8 vCPUs with its own gateways. The limits, measured first: 390 MiB/s of plain TCP
from the six nodes into a compute host, and 49,000 to 77,000 random 8 KiB direct reads a second on each disk. So the link allows 50,000 pages a second, and the disks eight times as many.

| Load | Result | Bound by |
| --- | --- | --- |
| `pgbench`, ten uniform lookups in each statement, 2 GiB with a pool of 512 MiB; one run of 14 s each | About 27,000 misses/s with 256 sessions, and 36,000 with 512 | The link, at 75% of its rate. Each miss took one disk read of 0.3 to 0.5 ms, and a storage node used 1 vCPU. |
| `growth --variant warming`, 3 GiB under 10,000 transactions/s; three runs | **81, 81 and 80 MiB/s**, or 21% of the link: target 42 is missed. The worst second's p99 was 279, 254 and 254 ms, against 209, 295 and 254 ms before the warming began. | Probably the read-ahead |
| `onsale --style random-keys`, 1,934 MiB, a 30 s ramp and a 40 s peak; one run | All 8,000 transactions/s. Worst 5-second p99 **111 ms**, and 29 and 88 ms for the peak's p50 and p99: target 31's 50 ms is missed. 1.1 misses for each transaction. | Not established |

The warming benchmark calls `tusker_prewarm`, which does not use the hot page list's adaptive window. A scan reads at most 64 leaves ahead, and 64 pages in 5 to 6 ms are the measured rate.
No tier was busy: a storage node used 0.7 vCPUs, and read 2,000 pages a second. Warming from the hot page list was not timed.

The run with random keys did not collapse, and its answers and stored rows were right. But the client had only 16,384 ephemeral ports, so 16,280 of the 20,000 sessions opened, and the other attempts failed two of
the benchmark's checks. A second run ran out of ports for its final queries, and gave no report. Loading those 1,934 MiB took 300 s, beside two other loads at first; from then on the compute missed 7,000 pages a second on one vCPU.

## 3. A lost host, and replicas

Commit `5ef25d7e`, on the same machines, with five more clients of 4 vCPUs that had their own gateways.

One on-sale on 2 GiB with a standby: 20,000 sessions, 40,000 transactions/s, a 25 s ramp and a 100 s peak. The writer was killed twice, and its host was cut off from every machine twice, for 8 s. Another client
committed in a loop and held 200 idle sessions. **No session closed, every answer was right, and the stored orders were exactly the acknowledged ones. A lost host missed target 37's 3 s.**

| Fault | Gap in commits | Until the p99 was back under 300 ms |
| --- | --- | --- |
| The writer is killed | Not timed, because that client was still connecting; 0.85 s | About 4 and 4 s |
| Its host is cut off | **4.0 and 3.4 s** | About 25 and 8 s |

The target's 10 ms cannot be checked here: even in the best stretch, the p99 was 100 to 170 ms. The machines were also contended. Other tenants took 1.6 to 2.3 of the 8 vCPUs of one compute host, which is the one that took over
after both partitions, and an idle statement took 13 ms. The 46,545 failed transactions all had 08007 or 40001. Of the latter, 279 were [not the crash's](bugs/protocol/unexplained-errors-on-separate-machines.md).

`bench read-scaling --sessions 1000 --peak-seconds 6`, with a host of 8 vCPUs for each of the four computes, and one client machine with two gateways. No read was stale.

| Units | Offered each second | The writer alone | With three replicas | Gain |
| --- | --- | --- | --- | --- |
| 2 | 70,000 | 15,168 | 49,230 | 3.25 |
| 2 | 70,000 | 13,093 | 43,721 | 3.34 |
| 4 | 140,000 | 31,249 | 70,184 | **2.25** |

So target 39's gain of 3.2 is met only at 2 units, and **100,000/s was not reached**. At 4 units a replica's machine used under 2 vCPUs, and the client's 5.5 of its 8. The single client machine is the likely limit, and
this benchmark cannot use several.

## 4. Repair and size

**Not answered.** With six nodes and no load, a wiped node rebuilt four volumes of 10,616 MiB in all in 47 s. That is 226 MiB/s, near the default `--repair-mib-per-second` of 256 (one run).

With 24 more nodes and `--slice-above-mib 1024`, slicing did not start within 100 s, so there is no figure for 30 nodes. The probable cause is that these machines' root file systems report 24 of 252 GB free, and a node with less than a
tenth free takes no copies. The first cluster used other, empty file systems. Neither `db status` nor the controller's log says why a database is not being sliced.

Target 41 was not run. Loads ran at 13 to 35 MiB/s for each database, so 100 GB would take at least 45 minutes, and `--data-mib` ends at 32 GiB. Whether a restarted compute shrinks below a large hot set, and whether `--min-units`
prevents that, was not tested either.
