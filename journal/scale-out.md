# Ten on-sales at once, and the peer on separate machines

Target 24 asks for 400,000 transactions/s from ten on-sales beside 3,000 idle databases, each with a p99 within 1.5 times that of one alone, also when a zone is
cut off. The rate held in all five runs, and no transaction failed. **The p99 limit was missed**: by four of the ten databases without a fault, and by nine and ten in the two runs with one.

## Method

Commit `1cb3558` on 146 virtual machines. Their traffic goes through tunnels, an idle round trip takes 2 to 6 ms, and other tenants take CPU time from them.

| Machines | vCPUs of each | Role |
| --- | --- | --- |
| 10 | 8 | Compute hosts in zone a, each with one on-sale and about 300 idle databases |
| 60 | 3 | Storage nodes with 64 MiB, 20 in each of three zones |
| 3, and 2 | 2 | etcd with a controller in each zone, and the cluster's gateways |
| 60 | 4 | Clients with libpq 18 and an application gateway, six for each on-sale |
| 1 | 4 | A session on every idle database (1,000 rows each), and 50 checked queries a second in all |
| 1, 5 and 4 | 8, 3 and 4 | The peer, its log receivers and its clients |

Each on-sale ran `onsale --scale full --data-mib 768 --variant peak-only --machines 6 --ramp-seconds 30 --peak-seconds 30`: 20,000 sessions and 40,000 transactions/s,
with automatic sizing from at most 2 units. That is a sixth of the full peak, on 1.1 GB that each run enlarged. Runs of ten alternated with runs of one. Only three databases
ran alone, once each. The last of those overlapped with `db verify` on two others.

## Results

Worst 5-second p99, in ms. The ratio is the median of a database's three runs over 68 ms, the median of the runs alone.

| Database | Alone | Ten at once | Ratio | Zone cut off | Zone cut off, `--counter` |
| --- | --- | --- | --- | --- | --- |
| 0 | | 147, 74, 70 | 1.09 | 3,146 | 184 |
| 1 | | 102, 401, 51 | **1.51** | 295 | 135 |
| 2 | | 111, 98, 56 | 1.45 | 418 | 238 |
| 3 | | 152, 143, 100 | **2.12** | 139 | 111 |
| 4 | 68 | 76, 86, 84 | 1.24 | 156 | 156 |
| 5 | | 102, 90, 78 | 1.33 | 352 | 279 |
| 6 | 58 | 106, 74, 90 | 1.33 | 475 | 360 |
| 7 | | 80, 115, 88 | 1.30 | 88 | 213 |
| 8 | 242 | 328, 98, 295 | **4.36** | 459 | 410 |
| 9 | | 573, 279, 131 | **4.12** | 573 | 233 |
| Transactions/s in all | | 399,449; 399,696; 399,527 | | 399,504 | 399,548 |

Against their own runs alone, databases 4, 6 and 8 have ratios of 1.24, 1.54 and 1.22.

No connection closed, no compute exited, and every check of the data passed. The check that every session opens failed twice on database 9, with 18,580 and 19,997 sessions. One of its
client machines lost 2.1 and 1.6 of its 4 vCPUs to other tenants in those runs. All 55,500 queries of the idle databases were right. Their p99 was 19 to 26 ms beside one on-sale,
and 26 to 34 ms beside ten. Afterwards `db verify` found the six copies equal on the two databases that it examined.

## The bottleneck

No shared tier was near its limit. At the peak, a storage machine used 0.8 of its 3 vCPUs on average and at most 1.4, a controller's machine 0.3, a client machine 1.5, and a compute
host 4.7. Placement put the on-sales' 60 copies on 57 nodes.

The tail follows the CPU time stolen from the compute's machine. With at most 0.35 vCPUs stolen, the whole peak's p99 was 43 to 88 ms in 21 of 22 cases; the exception had the slow
client machine. With 0.39 to 1.25 stolen, it was 96 to 442 ms in all eight. Database 8 was as slow alone, with 0.66 stolen. The worst window was 0.8 to 1.5 times the p99 of
probes that do no work, so the time goes to round trips and to queues in front of the statements.

Database 0's 3,146 ms began 19 s before the partition, with up to 2 vCPUs stolen. At a round trip of 15 ms the hottest sections' counters queued, with a p99 of 2.6 s, and reads
were then delayed by seconds too.

## A zone cut off

Zone c, with 20 storage nodes, an etcd member and a controller, was cut off for 30 s, in peaks of 75 and 60 s. Each column above is one run.

- **The outage costs little.** The median second's p99 was 0.7 to 1.25 times its value before the partition, not counting database 0's first run.
- **The zone's return stalls every on-sale for 1 to 3 s.** The worst second's p99 was 117 to 852 ms, and 147 to 541 ms with `--counter`. That is the worst window in 18 of 20 cases.
- In the first run, 10 of the zone's 20 busy copies had caught up after 10 s, and 18 after 26 s. The other two shared a node, and were still 141 and 169 MiB behind, gaining 3 to 4 MiB/s each.

The cause of the stall is not established. The first guess was the hot counters' queue, but a declared counter does not remove it. When only one database's two storage nodes in zone c
were cut off for 30 s, its worst second at their return had 76 ms (one run). So its own catch-up is probably not the cause. The next suspect is the 300 idle computes of each host, which
then reopen 600 TLS connections. The tunnels' own recovery has not been excluded.

## The peer's highest rate

PostgreSQL 18 with the settings of `bench compare`, TLS, and four of six copies, on the same data and the same size of machine as a compute. It is bound by CPU, at 6 to 8 busy vCPUs.

With `--variant overload` and steps of 5 s, its best step was 7,684, 7,798, 7,884 and 6,960 transactions/s for 160, 256, 512 and 1,000 sessions. `plan_cache_mode = force_generic_plan` raised that
to 8,409 for 256 sessions and **8,806** for 192. With that setting, functions reached 9,977 for 128 sessions and **10,266** for 192. Peaks of 20 s, with generic plans:

| Style and sessions | Offered each second | Completed each second, in each run | Worst 5-second p99, ms |
| --- | --- | --- | --- |
| Interactive, 192 | 7,000 | 7,002; 3,383; 7,025 | 655; 11,796; 193 |
| | 8,000 | 6,298; 8,032; 7,794 | 6,423; 201; 1,999 |
| | 10,000 | 7,480 | 10,748 |
| Functions, 128 | 9,500 | 8,970; 9,328; 9,538 | 3,015; 688; 172 |
| | 12,000 | 8,950 | 7,995 |

The run at 3,383 had 146 TCP retransmissions a second, where the others had at most 2. At 5,000 a second, two steps had a p99 of 50 and 74 ms.

Tusker was saturated with 6,000 sessions and peaks of 10 and 9 s, in one simultaneous run on three databases for each style. The backlog put its p99 at 3 to 13 s.

| Style | Offered each second | Completed each second | Median over the peer's best step |
| --- | --- | --- | --- |
| Interactive | 110,000 | 62,811; 72,937; 79,782 | 8.3 |
| Functions | 120,000 | 82,741; 92,896; 109,029 | 9.0 |

These ratios compare saturation, not rates at an equal p99. They also favor Tusker in one way: its application gateways used 3 to 4 vCPUs of the client machines, while the peer served its
sockets on its own machine. The peer loaded the data faster: 38 s with asynchronous copies, against 85 to 132 s for ten loads at once while the idle databases were being created.
