# The path of a statement through a session

## Problem

Sockets cost tens of microseconds for each round trip, and they scale out in the gateways. Whatever the single writer
adds does not, so the session layer should cost about a microsecond and share no cache line between workers. It must
also hold 20,000 idle sessions in 10 MiB.

## Design

A session has three layers of state, with the lifetimes in `src/sql/session/README.md`. Only the first exists while
it is idle. The others come from per-thread pools, whose objects keep their reservations, so a statement neither
allocates them nor touches the accountant.

Every wait that 20,000 sessions can share is a return value, not a parked fiber: the commit point, output credit,
COPY data, and locks beyond the first 32 waiters. The price is that `Session` is a state machine with `Resume`.

A prepared statement costs a session one pointer, to a (name, statement) pair that sessions share. Four-byte ids into
a global table would halve that, but the budget was already met: 256 bytes for the connection and session, 56 for two
hash slots, and 160 for 20 pointers.

## Measurements

`compute_benchmark` runs protocol bytes to result bytes without sockets. CPU time for each request, one run each, on
the 32-vCPU development machine while it was busy with other work:

| Request | 1 thread | 8 threads, shared reference counts | 8 threads, per-thread cache |
| --- | --- | --- | --- |
| `SELECT $1`, prepared | 0.7 to 1.0 us | 5.0 us | 1.1 us |
| Point read, prepared | 1.5 us | 4.6 us | 1.7 us |
| Point read, unnamed statement | 1.2 to 1.7 us | 5.0 us | 2.2 us |
| Point read, simple protocol | 1.6 us | 5.7 us | 1.8 us |
| 50-row range, prepared | 7.9 us | 9.4 us | 8.7 us |

The first version copied two `shared_ptr`s (statement and plan) and took one spin lock for each request. I had guessed
that those six atomic operations would cost 0.3 us under contention. They cost 3 to 4 us, because all workers write
the same three cache lines. `ThreadStatementCache` gives each thread its own control blocks for the same objects.

These figures are with warm caches. Under the on-sale the same code takes several times longer, since every session,
and most pages, are cache misses (see `onsale-tail.md`).

## Smaller decisions

- A session does not run while its output is held. Letting it go on would need a queue of output segments with an LSN
  each. Messages that arrive together still run in one turn and share an fsync.
- Parse binds a new statement, and the first Execute binds it again to plan it under its table locks. Keeping the
  bound tree between the two would save one bind for each cache miss, and keep memory in idle sessions.
- After `commit_timeout` the session's dependency LSN is lowered to the commit point. Otherwise its next snapshot would
  include the undecided commit, and it could not even call `pg_xact_status` until the quorum returned.
- Timeouts are not timers. A statement stores a deadline, and one service looks at each session about once for each
  timeout period. A timer could not be cancelled from the other worker on which a statement may end.
