# A warm standby

## Problem

After a crash, a lost host or a move, the new compute started with an empty pool. A lost host also cost 2.5 s of silence and 1.1 s of lease wait.

## Results

`bench onsale --style random-keys --data-mib 160 --units 24 --rate 2000 --sessions 500`, one run each. The 32-core machine had a load average above 120
and 0.6 to 0.9 s of stolen time in each run, so no tail latency is usable. A larger database would have a lower cold hit rate. Nothing was run at full scale.

| Variant | Longest gap in commits | Hit rate in the first second |
| --- | --- | --- |
| `kill-compute`, without and with a standby | 134 ms, 65 ms | 95.9%, 100% |
| `lose-host`, without and with a standby | 3,390 ms, 2,220 ms | 95.8%, 100% |
| `move`, after about 3 s of warming | 135 ms | 99.9% |

In three alternating pairs of `peak-only`, the writer used 220, 208 and 202 µs of CPU for a transaction with a standby, and 215, 218 and 224 µs without. The worst
p99 was 43, 123 and 360 ms against 68, 50 and 90 ms, which needs repeating on a quiet machine. An idle writer with a standby uses 1.2 ms of CPU a second, and the standby 1.9 ms.

## Detection and false failovers

`simulate_fleet --scenario standby_stall_sweep --count 600 --counters` pauses the writer and its agent, 30 times for each cell. Failovers:

| Stall | 1.0 s | 1.2 s | 1.4 to 2.0 s | 2.2 s | 2.4 s | 2.6 s |
| --- | --- | --- | --- | --- | --- | --- |
| Timeout of 2.5 s | 0 | 0 | 0 | 8 | 25 | 30 |
| With a standby, 1.25 s | 0 | 26 | 30 | 30 | 30 | 30 |

The standby needs 0.5 s to report and the probe 0.5 s, so a timeout below 1 s gains nothing. One of 1.5 s would leave only about 0.3 s of the 3 s target for
the sessions. A false failover costs the lease wait and the open transactions. Stalls of 1.8 s that follow the writer from host to host would each cause one. So
a database loses early detection for 10 minutes once a host has answered within the ordinary timeout, and then fails over once. A pause after every failover was rejected, because
it would also slow the second of two real failures.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The log's source | The writer pushes committed log in batches of 4 ms, and storage fills the gaps. | Polling storage costs the writer nothing, but needs retained log, and gives neither a heartbeat nor an order for the revocations of read replicas. |
| The tail at a promotion | Fetched after the new marker has committed, for one more round trip. | During the lease wait the tail is not committed yet, and an opening that restarts can choose another log. |
| `min_lsn` of a read | The applied LSN. Four nodes have it. | Raising an LSN for each redo record adds a random write for each, to spare a rare retry. |
| The pool's volume | A pointer that the promotion replaces. | A forwarding volume would stay on the path of every append. |
| Which pages | The standby lists the writer's frames, and evicts only what a sweep has not listed. | The stored hot page list is up to 10 s old, and is not saved after small changes. Loading with ordinary eviction thrashes when the standby is smaller. |
| Older programs | A separate list in `HostUpdate`, and an assignment without a generation or members. | A separate message alone would not protect against an old agent or compute that reads the files. A higher protocol version would forbid failovers to hosts that are not upgraded yet. |
| Usage | A replica's id takes the generation's place, so the meter takes back the time after a replacement as it does after a failover. | A second meter. |

## What went wrong

`MemoryMonitor` takes the process's memory at its construction as a floor of unreserved memory. After a promotion that would have charged the whole pool twice.

Concurrent moves of one database replaced each other's standby at every retry, and had not finished after 45 s. A move now waits until the earlier warming ends.
Skipping its own warming instead would make a move cold whenever it follows a cancelled one.

The agent kills a hung compute only if its volume can be opened, and a standby's assignment has no members to probe. So a hung standby was reported as a fault of
its host, which then got no standby for 15 s. The agent now restarts it without the probe.

## Left for read replicas

`CacheMirror` holds all latches of a mini-transaction, reads are delivered as of the applied LSN, and `WaitForCommitPoint` waits for it. Still missing are
snapshot export and revocation on the stream, retries of a page read that fails, and a readiness that considers lag.
