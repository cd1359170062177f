# What goes first when there is too much work

The figures are from an 8-vCPU virtual machine whose speed varied by up to a factor of two within minutes. They are
single runs unless two are given. "The probe" is pgbench's point read at 2,000 a second on 12 open sessions.

## Twice the capacity

`onsale --variant overload` at 3 units. The queue for sessions that may hold locks already worked: while `BEGIN` had a
p99 of 192 ms, the later statements of a transaction had 2 to 4. Latency was back under 10 ms one second after the load
fell. But throughput fell from 13,969 to 11,152 a second.

I expected cache misses from the deep queue. The profile showed the volume's thread instead, with 35% of the process's
CPU, nearly all in wake-ups and sends. The limiter does not pause that thread, so it kept its short batches while the
workers paid for them. Now it sleeps after each iteration while the bucket is spent. Acknowledgements, page reads and
flush requests then arrive together, and nobody has to wake it.

| Delay | Transactions/s at 14,400 offered | At 24,000 offered | Median `COMMIT` |
| --- | --- | --- | --- |
| None | 10,791 and 11,699 | 11,386 and 12,596 | 2.4 and 2.1 ms |
| 0.5 ms | 12,861 and 13,962 | 14,510 and 14,050 | 2.3 and 2.1 ms |
| 1.5 ms (chosen) | 14,417 and 13,738 | 15,922 and 15,023 | 2.9 and 3.1 ms |

Three runs of the final code, with 1,200 sessions, did 15,273, 16,691 and 18,583 a second at 30,000 offered, and 15,513,
17,525 and 17,789 at 18,000. The p99 was back under 10 ms after 4, 1 and 1 s.

The price is slower commits and page misses in a process that is already queueing.

At 1 unit the limiter had a livelock: 156 transactions/s, against 5,259 at 2 units, on the 32-vCPU machine. A pause
repaid only the debt, about 150 us, and cost two threads as much CPU as it earned. A pause now earns 0.5 ms more than
the debt. One unit then sustained 1,500 to 1,600 a second on the small machine, and 1,700 to 1,900 with a delay of 1 ms.

The bucket held 0.4 s of the limit, which is 8% of 5 s. With debt at the end of a window, two runs measured 111% where 110%
is allowed. It now holds 0.3 s. That was not the whole cause: each growth also added a full burst for the new units, so
random sizes reached 113%. Growth now adds a third of it.

## Long statements

Each iteration of a worker ran one time slice of every long statement, and a report that emptied the bucket paused
everything. Now a statement that has used four slices joins a queue of which each iteration runs one. With under a
quarter of the bucket left, 1 ms passes between those slices, so the reports absorb the limit. The two changes were
measured together, at 8 units:

| Probe, p50 and p99 | Before | After |
| --- | --- | --- |
| Alone | 0.42, 1.1 ms | 0.35, 0.8 ms |
| Beside one report | 0.87, 2.8 ms | 0.68, 1.6 ms |
| Beside eight | 1.81, 6.9 ms | 0.48, 1.5 ms |
| Those eight, reports a second | 36 | 32 |

## 20,000 connections at once

The clients cache the salted password, since libpq's SCRAM would saturate them first, and open 1,000 sessions at a time.

| Change | Probe's p99, without TLS | With TLS |
| --- | --- | --- |
| Before | 76 and 128 ms | 572 and 768 ms |
| Handshakes in a second epoll set of low priority | 68 and 144 ms | 5.8 and 106 ms; p50 2.4 and 6.0 |
| Also TLS handshakes on other threads, and closes at low priority | 5.1 and 4.5 ms | 7.1 and 6.3 ms; p50 0.3 and 0.4 |

Two guesses were wrong. The tail without TLS was not from the handshakes, which take 0.7 s in all, but apparently from
the 20,000 disconnects that followed. And I had assumed 0.4 ms for a TLS handshake, where it took 3.2 ms: this machine's OpenSSL
configuration makes clients prefer P-384, which OpenSSL 3.0 computes with generic code. The gateway could insist on a
faster group, but that choice belongs to the administrator, and an RSA key is slow too. So the work left the loop instead.

With P-256, the sessions opened in 7.6 s. With P-384 they took 14 to 32 s before and after, and the clients' three cores
appear to be the limit. On the 32-vCPU machine, beside another benchmark, the times were 7.8 and 18 s. So 10 s with P-384
has not been shown.

## One database beside another

Reading costs a gateway 1 us and sending 7 to 25, so it reads everything and queues the replies, by database. Beside 24
sessions that fetch 40 MB results from another database, the probe's p99 went from 1.55 to 0.52 ms. Beside 12 `COPY`
sessions it was 0.55 ms before and 0.64 after: the compute's input budget already bounded them, and the low priority of
bulk input showed no gain in that run.

## A paused gateway

`SO_REUSEPORT` assigns a connection to a listener by hash, whether or not its process runs. One shared listener would
need its own balancing, and a BPF program would need to know who is paused. So the gateways pass each other their
listening sockets, and accept from one that is still readable 0.1 s after it became so. The cost is that a new
connection can wake every gateway of the machine.

## 20,000 waiters at 2 units

A session that waited for a row lock kept 1,800 bytes of `ActiveSession`, and about 190 that were not charged. Smaller
inline arrays and a parser arena that is created on first use cut the first to 1,424. The second is now charged, and
small sizes park 4 waiters on stacks instead of 28. `pg_locks` doubled an uncharged vector, and the process passed
its cap by 0.7 MB until both were fixed.

That fitted 20,000 waiters, but only 19,000 with 20 prepared statements each. Since the buffer pool yields half of its
minimum to statements that wait for memory, those 20,000 fit too, with a pool of 6 MiB. Beyond what fits, the others wait for
memory, and so do the lock holder's further queries.

Undoing a waiter into its input message would leave little more than that message, but its place in
the queue, its timeouts and its row in `pg_locks` would each need a second implementation. I did not build that.
