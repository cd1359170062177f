# The connection's state machine and its lanes

## State

**Problem.** `Connection` decided when to run from 28 one-bit flags, which methods in four files changed. About 20 bugs concerned its requests, and the simulator could run none of it,
because it needs threads, SQL and a link.

**Decision.** `ConnectionState` holds the decisions in four bytes: enums for the request, the output and the attachment, and one pending failure. `Connection` passes it the facts about
buffers and the link, and performs the action. A connection still has 256 bytes. Termination and disconnect stay flags, because each can occur in every attachment.

Running all of `Connection` in the simulator would need a deterministic scheduler and SQL layer. So the simulator models the client, link and statements instead, and checks only the
decisions. A seed runs 10,000 sessions, must reach all 42 pairs of a fault and a request state, and catches each of eleven mutations.

## The reserved lane

**Problem.** 1,500 inserts that waited in a deferred foreign key check took every stack at 2 units. 8,000 waiters without stacks closed the transaction gate. Either way nobody could log in or
end the holder. Urgent turns did not help: a `COMMIT` is urgent, and four that wait in such a check hold all urgent stacks, which also stopped timeouts and terminations.

| Option | Result |
| --- | --- |
| Make deferred checks wait without a stack | Moves the limit from 1,500 to 8,000 waiters. Not built. |
| Reserve capacity for the owner's role | Applications often connect as the owner. Not built. |
| Fail waiters beyond a number | Turns a slow holder into errors. Not built. |
| Reserve it for requests that cannot wait | Chosen. |

A lexical check admits a request, since it may be in the gateway or have no stack on which to parse. The first version forgot statements that pause after 64 KiB of output:
listing 10,000 sessions hung. They now keep their lane.

With the holder idle, on a loaded machine, one run each:

| Maximum | Waiters | Login | `SELECT 1` | Counting `pg_stat_activity` | `pg_terminate_backend` |
| --- | --- | --- | --- | --- | --- |
| 1 unit | 1,000 deferred checks | 0.03 s | 0.03 s | 0.01 s | 0.02 s |
| 8 units | 5,000 deferred checks | 0.04 s | 0.01 s | 0.10 s | 0.01 s |
| 2 units | 8,000 for a row lock | 0.01 s | 0.05 s | 0.11 s | 0.07 s |

Sorting all columns of those 8,000 sessions needs 0.7 MiB, and got 53200, because the waiters had also used up the arbiter's bonus. So while there is no capacity, an urgent or reserved statement needs no budget,
and may take all but 512 KiB of the headroom. That sort now takes 1 s. Each link also admits 32 logins without headroom, which a running statement may overdraw.

### Listings that stalled behind parked stacks

**Problem.** Behind 5,000 deferred checks at 8 units, some listings of `pg_locks` or `pg_stat_activity` still stalled, while the `runtime` memory rose by 7 to 9 MiB.

**Cause.** The first suspect was the scan, which stores all rows, but it holds only about 1 MiB. A trace of `MemoryMonitor` showed 155 MiB of stack charges in a process of 68 MiB. Their untouched part hid 7 to 9 MiB of
allocator slack (17 MiB at 16 units), and waiters were admitted until 6 MiB of headroom remained. Once statements held 512 KiB, the monitor asked jemalloc for the slack, and charged all of it.
So the listing lost its headroom although the process had not grown.

| Option | Result |
| --- | --- |
| Count the slack whenever stacks are parked | Admits fewer waiters, and reads jemalloc's statistics in every measurement under load. Not built. |
| Charge less than 48 KiB for a stack | Deeper statements touch more. Not built. |
| Let untouched stack charges cover the slack | Chosen. |

The slack counts as covered only as far as the reservations exceed the measured process plus all that large statements hold or request, and for at most a quarter of the stacks' charge.
So a statement's untouched reservation still hides nothing.

Six queries (counts, the filtered query of the manual, both full listings and a sort of the sessions) ran four times each, in one run for each row on a loaded machine, with a limit of 4 s:

| Maximum | Waiters | Stalls before | Most accounted memory before | Stalls after | Slowest after |
| --- | --- | --- | --- | --- | --- |
| 4 units | 3,600 | 0 of 24 | 9.3 MiB below the cap | 0 | 0.39 s |
| 8 units | 5,000 | 3 of 24 | 0.7 MiB above the cap | 0 | 0.48 s |
| 16 units | 10,000 | 2 of 24 | 7.6 MiB above the cap | 0 | 0.63 s |

The accounted memory, sampled after each query, now stays at least 8.7 MiB below the cap.

## Timeouts in queues

**Problem.** A queued request's timeout began at the first poll, and nothing polled while only CPU was short. An `INSERT` with a timeout of 0.2 s ran 5.9 s after it was sent, and committed.

**Decision.** The deadline is set when the request becomes runnable, and checked before its turn. Its first statement gets the remainder. A worker with 200 ms of backlog also polls, at most every 100 ms,
so that `INSERT` now gets 57014 after 0.2 s. A session without a timeout pays one comparison. With every deadline in a hash table of the link, a read by key took 0.4 to 0.6 µs more CPU
in three pairs of runs, so only requests without buffers use that table. `COMMIT` never expires, since failing it
would waste its transaction. Nor does a request that may use the reserve, or a session with a short timeout could not change it.
