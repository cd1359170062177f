# Reads on replicas

## Problem

A database's reads are limited by its one writer, while its [standby](warm-standby.md) has a warm cache and idle cores. A read on a replica must see every commit
that was acknowledged before it began, and the client must not notice where it ran. Pages alone are not enough: an abort logs no outcome, commit LSNs are in the
writer's `TransactionTable`, purge removes versions that a replica may need, and the session's state is on the writer.

## Two designs

Only the first was built. The comparison is by reasoning; neither was timed.

| | Stateless requests (the prototype) | Session copies on replicas |
| --- | --- | --- |
| Session state | Each `RunRead` call carries the settings and statements that it needs, from the gateway's [copy](session-resumption.md) | The gateway opens a second session from that copy, and keeps it current |
| Sessions on a replica | At most 512, reused for equal state | One for each client session that has read there |
| Cost of a request | Up to 32 KiB of state is sent again | Only changes of state are sent |
| Results | Buffered whole: at most 1 MiB and 5 s | Streamed |
| A lost replica or a revoked snapshot | The writer runs the request, and the client sees no error | 40001 once results have been sent |
| Moves and crashes of the writer | The request stays unconsumed in the gateway, and takes the usual path | The gateway coordinates two links for a session |
| `READ ONLY` blocks | Not routed | Possible, if the writer can import the snapshot and continue a block |

Stateless requests were chosen because every failure has one handler: run the request on the writer. The cost is that long reports, which gain most from a replica,
stay on the writer. They need session copies. Both designs can use the same snapshot export.

## How it works

- **Snapshots.** A read joins the replica's next snapshot request, never one already sent. The writer takes a snapshot, checks its read lease, and returns the LSN,
  the id limit, the ranges of invisible ids and the catalog's version. The replica runs the read once it has applied that LSN.
- **Purge.** The writer registers the exported snapshots. After 2 s of silence, or when one is 10 s old, it closes the stream and then releases them. The replica
  drains its readers before it reconnects, so no page access needs a revocation check.
- **Eligibility.** The gateway tries whole autocommit requests that begin with `SELECT` or `WITH`. After binding, the replica refuses writes, row locks, sequences,
  virtual and temporary tables, and functions that are volatile, user-defined or specific to a process. Any error is a refusal too.
- **Routing.** A read goes to the compute with the fewest unanswered reads, once the writer has three quarters of `max_units`. Sessions of `db url --read-only`
  always prefer replicas. `--min-replicas` places up to 8, and the first is the standby.

## Tests

These ran in a release build on one loaded machine. No run without a mutation returned a stale or inconsistent read.

| Test | First run | Final run |
| --- | --- | --- |
| `tests/fault/test_replica_reads.py`: paused, killed, removed and promoted replicas under checked load; schema and privilege changes; fallback; the unnamed statement; cancellation | 5 of 6 pass | All 6 pass |
| `ReplicaReadTest`, six random faults for each of 20 seeds | Seeds 1 to 4 time out | All pass |
| `ReplicaReadTest`, revocation of snapshots in use, 4 seeds | All pass | All pass |
| Its seven mutations | 3 detected | All 7 detected |

The first correction was to the product and the others to the tests. None has had an independent review.

- **A fenced writer kept its replica.** The simulated writer stayed alive after it was fenced, and the replica made no further read. A replica looked for another
  writer only when its stream closed or was silent. It now also reconnects when the writer reports that it has no read lease.
- **A paused replica was killed.** The test paused it for 2.5 s to cause a revocation, but the agent kills a hung compute after 2 s. The test now pauses the agent too.
- **Three mutations crashed instead of giving a wrong result.** With `export_without_hold`, `ignore_revocation` or `release_without_revocation`, 12 of 12 seeds fail
  an assertion on a purged undo record. The test counted only wrong results, and now counts those assertions too.
- **`read_before_applying` was not detected in 100 random seeds.** The log precedes the snapshot on one connection, so the wait matters only after the writer has
  dropped log messages. `AReadWaitsForDroppedLog` pauses the replica repeatedly, and detects it.

`TRUNCATE`, `DROP` and table rewrites need no lock on a replica: a dropped tree's pages are freed only once no snapshot needs them, and exported snapshots are
registered like any other. A cluster test overlaps a routed read with each of them.

## What a second review found

| Finding | Change |
| --- | --- |
| The read-only URL only set `default_transaction_read_only`, which `SET` overrides. | It also has the option `tusker.read_only=on`. That is stored among the reset values, so it survives moves and crashes, and a compute of c96bea4 accepts it as a custom setting. `READ WRITE` is ignored, not refused as on PostgreSQL's standby: the write then gets the documented 25006, and the gateway can still answer a `BEGIN` itself. |
| `now()` used the replica's clock. With a late clock, `WHERE created <= now()` missed a saved row. | The snapshot carries the writer's time. It lies between the request and its reply, as the writer's own value would. |
| The plan was checked after planning, which can call immutable routines, and a handler for `OTHERS` could catch the refusal. | A replica refuses every routine at its entry. This is a precaution: no query was found that went wrong without it. |
| Sharing started and stopped at three quarters of `max_units`. It lowers the writer's load, so the writer would shrink, take all reads back and grow again. | It stops only when all computes together have half of `max_units`. |
| Replicas follow the writer's size, and an idle writer has 1 unit, however many reads the read-only URL sends. | A replica that has spent half of its CPU burst refuses reads while the writer can grow. A second autoscaler on each replica would keep the writer smaller, but the standby must have the writer's size anyway. |

`SERIALIZABLE` sessions stay on the writer. Every snapshot is a prefix of the commit order, so replicas should be able to serve them, but no test checks that.

The review added row-level security and privileges to the cluster tests, four clients of the read-only URL and two faults to the history checker, two scenarios with
two replicas to the fleet simulator, and the differential generator on a replica. The history checker reports `stale-read` if a replica reuses a snapshot for 100 ms.

## Throughput

`tusker bench read-scaling`, with four hosts on one busy machine of 32 cores and the data in memory. Rates are thousands of transactions a second, and no answer was stale or wrong.

| Units, sessions, gateways | Version | Writer alone | Three replicas | Gain |
| --- | --- | --- | --- | --- |
| 2, 1,000, 4 | The replica's volume thread is not paced | 13.2, 12.4, 14.4 | 34.0, 35.4, 32.2 | 2.6, 2.9, 2.2 |
| 2, 1,000, 4 | It is paced (alternating with the runs above) | 11.5, 12.6, 12.4 | 55.0, 59.8, 54.0 | 4.8, 4.7, 4.4 |
| 2, 1,000, 4 | Final | 12.9, 12.8, 12.0 | 56.2, 57.0, 49.9 | 4.4, 4.5, 4.1 |
| 2, 1,000, 4 | Final, at a load average of 110 | 16.2 | 44.8 | 2.8 |
| 2, 128, 4 | Paced | 12.4 | 33.7 | 2.7 |
| 8, 4,000, 4 | Final | 65, 73, 69 | 137, 143, 164 | 2.1, 2.0, 2.4 |
| 8, 4,000, 8 | Final | 59, 65, 75 | 254, 213, 280 | 4.3, 3.3, 3.7 |

- **Pacing.** A saturated replica spent 45% of its CPU time on the volume thread, mostly in wake-ups and system calls for single reads. It now lets work accumulate for 1.5 ms while its
  burst is spent, as the writer does. With 128 sessions that gains nothing.
- **A gain above 4** means that a replica spends less on a read than the overloaded writer on an average transaction, 4% of which are writes.
- **A wrong guess.** At 8 units the gain was 2.1. A gateway avoided a full replica for 50 ms, although its 512 calls take about 7 ms, so it now only limits its unanswered calls
  for 100 ms. That changed nothing here: the four gateways were at 89% of a core each, and eight removed the limit.

## Limits

- Transaction blocks and sessions of application gateways are not routed.
- Each catalog change reloads the replica's whole catalog, and the writer runs the reads meanwhile.
- Routed reads ignore the writer's table locks, and are missing from `pg_stat_statements` and `pg_stat_activity`. `pg_cancel_backend` misses them: the writer would have to tell the gateway.
- A request that falls back can spend `statement_timeout` twice.
- Functions that are specific to a process are recognized by the prefix of their name.
- Replicas follow the writer's size. Their number follows neither load nor schedules.
