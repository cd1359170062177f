# Runs on separate machines

Nine virtual machines in three zones: the compute host, the gateways with the controller, and the client have 8 cores each in zone a;
six storage nodes have 3 cores each. Their traffic goes through tunnels, with about 3.8 ms for a round trip between any two machines, so
`SELECT 1` takes 7.7 ms and a checkout, with its six statements and one commit, cannot take less than about 50 ms. The tunnel of one
machine saturates a core at about 20,000 transactions/s. Latencies here therefore say little about the targets; the runs are for faults.

| Run | Commit | Result |
| --- | --- | --- |
| The first start | `8804412` | No node could reach another. See `control-plane.md`. |
| Power loss on all machines during an overloaded on-sale | `e2260ab`, restarted as `66c7c46` | The database served again by itself. Counters, tickets and orders agreed at 1,041,720. The client's record was lost with its machine, so acknowledgements were not compared. |
| On-sale on 3.8 GB at 8,000 transactions/s and 3,000 sessions, with zone c cut off for 35 s at the peak | `66c7c46` | No error or closed connection; all 100,548 acknowledged orders stored. The worst window's p99, 106 ms, came before the fault. |
| One storage node wiped under 4,000 transactions/s | `66c7c46` | 3.9 GB rebuilt in 82 s, with no visible change in p99. |
| The same, with 16 page requests in flight instead of one | `1e74088` | 4.0 GB rebuilt in 16 s. |
| The same on a new cluster with 2-core storage nodes, then `tusker db verify` under the load | `9ebf99d` | Rebuilt in 22 s. All 485,486 pages agree on the six copies. |
| The history checker for 8 minutes, with a random size every second (below) | `1e74088` | No violation in 147,279 transactions: 102,102 acknowledged writers, 6,704 refused, 31 unknown. |
| The same on the final code | `13c655e` | No violation in 176,403 transactions: 122,774 acknowledged writers, 8,376 refused, 41 unknown. Afterwards the six copies agree. |

The faults of those two runs, in order: zone c cut off for 12 s; zones b and c unable to reach the compute for 14 s, one way; zone a cut
off from the others for 15 s; zone b paused for 10 s; the compute's host paused for 6 s; its clock 6 hours ahead; zone b's clocks 20
minutes behind; power loss on every server, one tier after another within about a second; zone c and one node of zone b destroyed, and replaced by empty machines under the
same names. A last step, killing zone a's storage nodes and the compute so that the rebuilt copies carry the quorum, ran late both times, and the
records show no trace of it. With external faults the
checker verifies safety and SQLSTATEs, not timing.

The second rebuild's on-sale reported 22,855 wrong answers, all lookups of past orders. They were the client's: it reused a database that an
earlier commit had loaded with 2.5 million past orders, and asked for ids up to 3.25 million, above the highest that existed. Its other checks
passed.

## A fleet on 21 machines

Three zones, each with four 1-core storage nodes and a 2-core machine for etcd and a controller; four 4-core compute hosts; one machine with three
gateways; one client. Every link but the metrics used TLS. Commit `ed041b9`, with `--replace-after-seconds 20`. Each row is one run.

There were 1,200 databases, of which 1,000 were on one host. 1,195 small ones each inserted a row every 4 s, four of 25 MiB inserted every 20 ms
at a minimum of 4 units, and each client compared the table with its acknowledgements after every reconnection and at the end. The history checker
recorded on the last database in the first three runs.

| Fault | Result |
| --- | --- |
| A storage node with 600 volumes destroyed | No error and no commit slower than 1 s. Replacement began after 20 s and took 15 s. 64,457 acknowledged rows present; no violation in 57,013 transactions. |
| The host with 1,000 databases destroyed, and another storage node within seconds | The busy databases committed again after 3.9 to 4.1 s, half of all after 9.8 s, and the last after 15.7 s. The other hosts' sessions stayed. Replacement took 17 s. 51,553 rows present; no violation in 36,834 transactions. |
| Zone b cut off for 45 s, with the leading controller, an etcd member, three storage nodes and a host of 389 databases | The busy ones after 8.1 to 9.1 s, and the last after 14 s. The new leader took 3 s and the heartbeat timeout 2.5 s; it does not know which databases are busy, so all started at once. 41,162 rows present; no violation in 29,244 transactions. Afterwards the six copies of the checker's database agree. |
| All three etcd members and controllers killed, and etcd restarted empty | The leader restored 1,200 records from storage within 2 s. No session closed, and every id, host, generation and process id was unchanged. 52 commits took over 1 s, nearly all on one host; the cause was not traced. |

After the partition healed, the host of zone b never came back. Its 389 fenced computes exited, were restarted, found the higher generation and exited
again, at a load average of 150. The agent was so slow that its handshakes with the controller timed out, so it never learned to remove them. A
superseded compute now stays idle. With that program installed in place, the host registered within 2 s and had removed nearly all of them 6 s later.
The local tests had missed it: with four databases, the restarts cost nothing.

Two lesser findings: `tusker usage` over 35 days took 5 s in sequential reads, and 0.4 s with the shards read concurrently; and 4 of 1,000 computes
found their port of `--compute-ports` taken, and started at the second attempt.

## The check before the release

Ten machines: six 2-core storage nodes in three zones, of which three also ran etcd and a controller; two 6-core compute hosts; one with two
gateways; and the recorder. Each run had the history checker, an on-sale of 3,000 transactions/s on 1,000 sessions, and a random size every second.
Afterwards `tusker db verify` found the six copies equal. A power loss on all servers hit the zones in turn, about 0.4 s apart.

| Commit | Seconds | Faults | Transactions; acknowledged orders | Result |
| --- | --- | --- | --- | --- |
| `1016826` | 240 | Partitions in one and both directions, a paused zone, power loss on all servers | 53,681; not compared | No violation in the history. The on-sale never finished (below). |
| `1016826` | 331 | Clock jumps, power loss on all servers, a host destroyed, a zone and a node destroyed and `db rebuild`, etcd wiped | 132,276; 94,315 | No violation in the history. Two false alarms in the on-sale (below). |
| `f8ff38b` | 201 | A zone's power lost every 4 s | 37,969; 39,868 | No violation. |
| `a57b2f0` | 401 | Six partitions, a paused zone, clock jumps, power loss on all servers and on single zones, a zone and a node wiped | 142,964; 110,354 | No violation. |
| `a57b2f0` | 331 | 28 random power losses, pauses and packet faults, with one zone's disks at 1,000 operations a second | 147,043; 99,796 | No violation. |
| `d266862` | 151 | Power loss on all zones three times, a paused zone | 50,600; 45,837 | No violation. |
| `d266862` | 560 | Six partitions, clock jumps, the compute's host destroyed, a zone and a node destroyed and replaced by empty machines; then zone a's storage lost and the compute killed, so that the rebuilt copies carried the quorum | 195,111; 145,118 | No violation. |
| `c494176`, from the first restart on | 201 | On that run's data: power loss on all servers twice, three partitions, a paused zone | 77,870; 53,017 | No violation. |

The history checker does not know when external faults happen. For the three intervals without a quorum in the run of 560 s, the times were added
afterwards: no commit was acknowledged or seen in them, reads went on, and writers got their errors in time. On the hosts, the compute used at most 93%
of its memory cap and 107% of its CPU. Losing the compute's whole zone stopped commits for 3 to 11 s.

Three things looked like bugs and were not:

- After a power loss on the gateways' machine, clients that were waiting for a reply waited forever, because nothing reset their connections. The
  later runs set libpq's `keepalives_idle`.
- Two carts had lost their seats. They were held on a host whose clock was 20 minutes behind, and had expired by the clock of the next host.
- Outages of 36 and 46 s in the third run. The start script had taken killed processes for running ones, and left zones down.
