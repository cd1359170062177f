# One order for queues whose clients give up

## Problem

At 70% of its capacity, a database met one spike of 5 s. Its clients closed their connections after 1 s and retried three times. 90 s later, only 42% of the requests succeeded.
Likewise, of 10,000 TLS clients with a 2 s timeout, 439 were connected after a minute and 258,000 attempts, although all got in within 20 s if they had no timeout.

Both queues were FIFO and longer than the timeout, so all work went to clients that had left, or were about to. A closed session's request still ran. A queued handshake
did not read its socket, and so never saw the close. Logins waited behind the statements, and timed out too.

## Dropping work

| Departed client's queued input | What happens |
| --- | --- |
| It cannot commit, by the classifier that a crash uses for unanswered requests | Dropped. PostgreSQL would run it and roll it back. |
| It may commit, and its text shows no write or routine | It has one second from the close, as before. A view could still write, so it is not dropped at once. |
| Any of its statements may write | That second begins with its turn. Before, a client that sent an `INSERT` and closed lost it in any queue of over a second. Each link keeps 1,024 such sessions, or retries would fill the memory. |

## The order

| Policy | Why not, or why |
| --- | --- |
| Refuse work when the delay is high | The fastest recovery, since errors use up the retries. But a client without a timeout must get no error. Not built. |
| FIFO, with dropping | It recovers, but serves the requests that are closest to their timeout, and many of those expire halfway. |
| Newest first whenever the delay exceeds 50 to 100 ms | Full goodput. But it also reorders for clients that would all have waited, and their slowest take ten times as long. |
| **Newest first only while clients abandon queued work, scaled to their timeout** | The same goodput, and FIFO otherwise. |

`TimeoutEstimator` takes the mean wait of the recently abandoned requests as the timeout. `OverloadQueue` defers what has waited for a sixteenth to an eighth of that, and gives the oldest item one turn in eight.
Items age by generations, because a connection has no room for a timestamp or a second pointer, and so the usual case costs one comparison.

The workers' queues, the transaction gate and the handshake threads use it. Lock holders, logins, and handshakes whose signature has been computed pass those queues. Two queues do not need it:

- **Accepts.** The gateway empties the kernel's queue at high priority, and past its limit closes the oldest handshake.
- **Page reads.** A compute bounds its reads by a window for each node, and nobody abandons one: it fills a shared buffer. Each waiting read holds a stack, so further transactions wait at the worker, under this policy.

## Results

A quiet 32-core machine with eight clusters side by side, three runs each, at commit c4ac3f4f, whose `TUSKER_FIXED_TIMEOUT_MS` selects the policy. The database has 2 units, and a capacity of 590 to 820 transactions a second.
The load is 70% of that, with 5 s at 500%. There are sessions for 4 s of work. A client waits 1 s for a session and 1 s for its transaction, and retries three times. Goodput is relative to the capacity that 100 sessions reached.

| Policy, for `BEGIN`, a scan, an `UPDATE` and `COMMIT` | Goodput in the spike | In the next 5 s | Last failure after its end, s |
| --- | --- | --- | --- |
| 0.2.1, one run on a busy machine | 0.45 | 0.18 | Never recovers |
| FIFO, with dropping and logins first | 0.87, 0.83, 0.82 | 0.87, 0.58, 0.61 | 11, 12, 12 |
| Newest first by delay | 1.19, 0.89, 1.06 | 1.21, 0.92, 1.06 | 9, 10, 9 |
| Newest first on abandonment | 1.14, 0.99, 1.05 | 1.08, 0.97, 1.10 | 9, 10, 9 |
| The same, for an autocommit scan | 1.08, 0.98, 0.89 | 1.12, 0.92, 0.92 | 11, 12, 11 |
| The same, for an autocommit `UPDATE` | 1.02, 0.82, 0.88 | 0.88, 0.73, 0.81 | 12, 13, 13 |

**The aim of 99% within 5 s of the spike's end is missed with this client.** Its four attempts last up to 8 s, and for that long the spike's own retries offer three to four times the capacity. The server is
at full goodput meanwhile, so the limit is 8 s, and only refusing work could shorten it.

| Reconnect storm, RSA-2048, 2 s timeout | Seconds until all are connected |
| --- | --- |
| 10,000 clients, one gateway, FIFO with dropping | 8, 8, 8 |
| The same, with the policy | 8, 8, 7 |
| 20,000 clients in four processes, two gateways | 8 in one run. Two stopped at 15,024 and 16,670. |

Seeing the close is what cures that storm: a handshake needs only milliseconds after its turn, so FIFO wastes little. In the two runs that stopped, the handshake threads stayed busy, and three quarters of the clients were in.
The load generator was the cause. It opened up to 1,000 connections for each 512 events that it handled, so its own queue exceeded its timeout, and it wasted the signatures that it had received.
On a machine with a load average of 75 to 95, it had 8,241 clients connected after 40 s. When it opened connections only while it had few unread events, all 20,000 were in after 24 s,
and 99% of the timeouts came during the TLS handshake. Each figure is from one run.

The final code ran the two loads of the problem once each, on a machine with a load average of 135. From 30 to 90 s after a spike to 200%, every request succeeded. The 10,000 clients were connected within 20 s.

## What failed

- The first version had one FIFO queue of deferred items. Clients time out in waves, so the newest queue was often empty, and the free turns went to the oldest items. They now go to the newest deferred generation.
- An application that exits looked like a timeout. After 100 sessions had closed at once, a following load without timeouts had a slowest transaction of 6.0 s, at a median of 0.6. Abandonments
  must now span 200 ms, and once they stop, the oldest item gets every second turn.
- With that one queue, and with all steps of a login at the loop's low priority, the storm stopped at 1,400 clients on a machine with a load average of 140. Under abandonment, a login now gets normal priority
  after its first handshake step. The two changes were not measured separately.
- Logins share the lock holders' queue, which got eight turns for each new transaction. At one unit, 2,500 sessions with a 1 s timeout logged in 1,200 times a second and used up those turns, although
  they took 6% of the CPU time. Every transaction ran its first statement, and timed out before its second. A streak now also lasts eight times as long as the job before it, up to 8 ms. The table has transactions
  of a scan, an `UPDATE` and an `INSERT`, offered at 1,000 a second, beside 60 sessions without a timeout, on a busy machine.

  | Policy | Runs | Goodput a second, in periods of 5 s | Slowest transaction without a timeout, s |
  | --- | --- | --- | --- |
  | A streak of eight turns | 2 | 0 | 4.6, 4.9 |
  | The same, and logins without priority | 1 | 107 to 124 | 21.7 |
  | **A streak of eight turns and eight times the duration** | 1 | 75 to 121 | 3.4 |

- Only the first queued statement was checked for a write, so a pipeline that read first was [lost in a queue of over a second](bugs/protocol/departed-pipeline-is-lost.md).

Cancel requests and `statement_timeout` do not feed the estimator. Those clients recovered before, since their requests fail without running and they do not log in again.
