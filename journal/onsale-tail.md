# The tail of the on-sale

## Problem

The first full-scale runs on a quiet 32-vCPU machine had a worst 5-second p99 of 54 ms with automatic sizing and 56 ms
fixed at 64 units. So resizing was not the cause. Once all 20,000 sessions were open, each second's p99 was 1 ms for reads
and 5 ms for writes. The whole tail was in the ramp. Every figure here is from one run.

## What was found

1. **Descriptor tables.** Seconds 1, 4 and 7 had a read p99 of 30 to 40 ms in nearly every run, at any size. The number of
   sessions doubles between those seconds. Linux waits for an RCU grace period when it doubles the descriptor table of a
   process with several threads, inside `accept` or `socket`. Gateways and clients now grow the table when they start. The
   cause is inferred from the timing; the spikes were gone in the next run.
2. **The clients' SCRAM.** libpq 15 takes about 10 ms of CPU for each connection. Those runs had a 12 s ramp, which saturated
   the client CPUs for 27 s. At nice 10, the connecting threads still delayed the threads that run transactions. `SCHED_IDLE`
   gives way at once, but had starved on a busy machine, so a fallback thread now opens sessions that are 3 s overdue.

With both changes and the full 60 s ramp, the worst window was 9.5 ms, from second 52. The three changes were not measured
apart. The last 15 s of the ramp remain the worst part, with single seconds at 20 ms for writes.

## 100,000 transactions/s

The rate is sustained, with 7.2 cores in the clients, 5.1 in the gateways, 6.6 in the compute and 2.7 in storage. But from
about 45,000 transactions/s in that ramp, reads stall for 30 to 170 ms. The cause is not known. To find it I added the
clients' own dispatch delay to the report, and `TUSKER_STALL_LOG_MS`.

The first three runs with both were useless as timings: the virtual machine's CPUs waited 400 to 600 s in all for their host
during each. They did show how the system behaves when threads are preempted. They completed 95,000, 60,000 and 79,000
transactions a second, and in the last, with 13,000 sessions, the workers were switched out 4.4 million times during stalls,
which suggests `sched_yield` in spin locks. `SpinLock` never sleeps, so a preempted holder turns every waiter into CPU load,
which the autoscaler counts as demand. Sleeping after a few yields is the next thing to try. The second run had a short
scheduler slice (200 us, by `sched_setattr`); in that noise its result says nothing.

A later run with 2,000 sessions and little waiting for the host (29 s in all) had a worst p99 of 72 ms. No gateway or compute
thread had an iteration above 12 ms. Two other things did:

- Storage nodes: 26 stalls of up to 175 ms, nearly all CPU time, with about 4,400 page faults each. They occur at 40,000
  transactions/s too. A page read that goes to such a node waits until it is hedged. What the node is doing was not traced.
- Clients: 154 stalls of up to 32 ms, half of it off the CPU. Their dispatch delay alone had a p99 of 5 to 10 ms, so on this
  machine they cannot show 10 ms at this rate, and need a second one.

Writes passed 100 ms from about 70,000 transactions/s while reads were still near 10, which suggests queues on the hottest
sections' counters. That is not confirmed.

The same commit at 40,000 transactions/s and 20,000 sessions had a worst window of 11.0 ms, early in the peak, with no stall in
any loop. Each second of its ramp was below 10 ms.

## Where the compute's time goes

A profile at 40,000 transactions/s is flat. The kernel has a third, mostly in waking threads. No function of ours has more
than 4%; the top ones (`TryDescend`, `FindPage`, `memmove`, the first touch of a connection) are cache misses. The profile
is from the busy development machine, with a smaller data set.

## Hot rows at small scale

The small data set has 400 sections on sale. At 40,000 transactions/s on a busy machine, its hottest counters saturated,
since an interactive transaction holds its row through a commit round trip, and throughput fell below 30,000 a second. In
that state `LockTable::FindOrAddHead` and the deadlock detector's `WaitGraph::AddHead` rise to the top of the profile.

## From the baseline to the target

Each row is one run on 32 vCPUs. The load generator changed along the way ([load-generator.md](load-generator.md)), so a difference between
rows with different clients is not the server's alone.

| Server | Clients | Load | Stolen CPU | p50 and p99 of the peak | Worst window |
| --- | --- | --- | --- | --- | --- |
| `baseline` | `f4f1da5` | 40,000/s, 2,000 sessions, 64 units, just after loading | 0.7 s | 0.53, 100 ms | 184 ms |
| `f4f1da5` | `f4f1da5` | The same, on the same data | 0.5 s | 0.48, 7.4 ms | 8.2 ms |
| `f4f1da5` | `f4f1da5` | 40,000/s, 20,000 sessions, automatic | 1.4 s | 0.48, 6.0 ms | 8.2 ms |
| `2ad49e9` | `2ad49e9` | The same, with a peak of 20 s instead of 25 | 1.1 s | 0.12, 2.0 ms | 3.7 ms |
| `f4f1da5` | `f4f1da5` | 100,000/s, 2,000 sessions, 64 units | 1.6 s | 0.82, 786 ms | 819 ms |
| `2ad49e9` | `2ad49e9` | The same | 0.9 s | 0.23, 5.3 ms | 6.8 ms |
| `f51b5d9` | `f51b5d9` | The same | 1.2 s | 0.21, 4.0 ms | 4.7 ms |

The first two rows settle the suspected regression of [baseline.md](baseline.md): there is none at the median. The baseline's tail in that
row is not comparable, since only it ran just after the data load.

On `f4f1da5`, `BEGIN` took 0.33 ms at the median and 1.8 ms at p99, like every other statement but `COMMIT`. So the time was in wake-ups, not in
the engine. The commits up to `2ad49e9` were measured together here; their own entries have what each gained alone:

- Polling and a Unix socket for the link ([wake-ups.md](wake-ups.md)), with polling clients: `BEGIN` to 0.08 and 0.32 ms.
- The early reply to an update of a hot row ([early-reply.md](early-reply.md)): at 100,000/s, the counter's p99 from 100 to 0.5 ms. That
  confirms the queues suspected above.
- Background work in slices on the storage nodes ([storage-stalls.md](storage-stalls.md)). The 175 ms stalls above were journal replay before a
  node listens, and never delayed a request.

Up to `f51b5d9`, a shorter batch interval and polling on the volume's thread ([commit-latency.md](commit-latency.md)) took `COMMIT` at 100,000/s from
1.86 to 1.34 ms. Polling on the storage nodes gained nothing (1.31 ms) for 1.7 more cores.

On a quiet host the worst window is the start of the ramp, at 2 to 10 units and 2,500 misses a second. On a contended one it is wherever the host
takes the CPUs: four runs of one commit had 50, 86, 277 and 685 s stolen, and worst windows of 7, 8, 32 and 51 ms.

## Write throughput seemed to fall

`compare` measured 81,353 write transactions a second with 768 clients before these changes, and 58,488 with 256 after them, against a peer that
stayed near 19,000. An earlier series on `1aa79fa` had 17,507, 57,947 and 60,247. Both times the 2 s trial preferred 256 clients to 768.

It looked like a regression, and the first suspect was the new wait for purge. But purge used 2% of a core in a profile at about 20,000 a second, and
alternating runs (pgbench scale 200, 6 s, 32 cores) showed the new code ahead:

| Clients | `99ec2c4` | `55ca9b5` |
| --- | --- | --- |
| 256 | 41,850; 44,285; 45,778 | 51,967; 58,158; 71,331 |
| 768 | 65,972; 78,325; 77,730 | 86,563; 98,098; 103,576 |

The trial was wrong. pgbench's duration includes connecting, which took 768 clients most of its 2 s. With trials of 5 s, `compare` picks 768 and
measures 126,451. Two things are unexplained: in two of the new code's runs with 256 clients, the rate fell from over 80,000 to about 35,000 within
the run; and TPC-B gave 14,098 with the 64 clients that its trial picked, against 25,404 with 256 in the earlier series.

## Open: 100,000 a second on 20,000 sessions

With 20,000 sessions and automatic sizing, 100,000 a second had worst windows of 24, 23 and 26 ms with ten, seven and eight client processes, always at
the end of the ramp. The size was 31 to 39 units, and the clients were still opening sessions. More CPU headroom (`--resize-option cpu_percent=55`) and
clients on a second machine were not tried.
