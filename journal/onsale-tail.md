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
