# Wake-ups between client, gateway and worker

## Problem

Point reads from 64 clients ran at 0.4 times PostgreSQL's rate. The gateway's time was 90% kernel, and I expected
system calls to be the cost.

## Roofline

Small programs on the 8-vCPU virtual machine, one run each. The 32-vCPU one agreed within 25%, except for sends in a
batch, which took up to 40% longer there.

| Operation | Cost |
| --- | --- |
| A system call; `epoll_wait` without events | 0.22 us; 0.17 us |
| `recv` on a TCP socket | 0.8 to 1.2 us |
| `send` on loopback TCP, to a busy receiver | 7 to 8 us with 64 connections, 12 to 16 with 5,000 |
| The same to a sleeping receiver | 21 to 23 us |
| Waking a thread through an eventfd | 14 us in the waker, 15 in the sleeper, 39 us of latency |
| Round trip between two sleeping threads: TCP, Unix socket, eventfd | 94, 88, 79 us |

So a wake-up costs as much CPU as 130 system calls, presumably because waking or halting a virtual CPU leaves the guest. A
request had four. The floor for a gateway is one `recv` and one `send` on the client's socket: 9 us for each round trip if
the client is awake, and 22 if not.

## Options

pgbench's prepared point read, 64 clients, six gateways on the 32-vCPU machine. Each row adds to the one above, in one
run of 4 s:

| Change | Reads a second | Context switches a second in the gateways |
| --- | --- | --- |
| None | 186,698 | 31,000 |
| Unix socket for the link; replies sent after the link is flushed | 224,662 | 31,000 |
| Gateways poll while their mean idle period is under 100 us | 300,725 | 3,000 |
| Workers too, under 30 us | 319,973 | 2,000 |
| Workers under 100 us (chosen) | 400,651 | 3,000 |

The first step is within the noise of later runs. Alternating the old programs with the final ones, which also have the
changes of the same day in other layers:

| | Old | New |
| --- | --- | --- |
| Prepared, reads a second | 179,037; 177,184; 244,771 | 402,252; 395,623; 426,484 |
| Simple protocol | 179,910; 182,880; 187,998 | 415,808; 448,260; 454,406 |
| Server CPU for each prepared read, polling included | 33, 31, 25 us | 23, 23, 21 us |
| One client, on the 8-vCPU machine | 4,610; 4,470 | 17,482; 12,448 |

The data was 300,000 rows, all cached. Of the 22 us, the gateways have 15 against their floor of 9 to 22.

Not built:

- **io_uring** with multishot receive, provided buffers and batched sends. In an echo server it took between 25% less and
  14% more CPU than epoll, and gained only with batches of 40, which a gateway has only when saturated. It saves system
  calls, which are cheap, and no wake-up.
- **A shared-memory ring.** With both ends polling, it would save the Unix socket's `send` and `recv`, which I estimate at
  3 us for each batch on each side. That does not pay for a second transport with its own memory and crash handling.
- **Fewer gateways.** Three polling gateways did 175,693 reads a second where six did 319,973. Each is bound by its sends.

## The price of polling

- **CPU.** Under steady traffic a gateway uses its whole core. A compute polls only while its token bucket is over 90% full,
  and that time is subtracted from the demand. Otherwise the on-sale would pay for polling in units. The first version
  counted it when placing links too, and spread six links over six workers that then polled.
- **Busy machines.** The poll loop calls `sched_yield`. Without it, on three cores shared by everything, eight clients did
  32,366 and 33,999 reads a second, against 47,316 and 48,513 with it and 30,674 and 38,916 without polling.
- **The tail beside other work.** A yield can hand another process a whole time slice. Beside four busy loops at nice 10 on
  five cores, 30,000 reads a second had a p99 of 11 and 18 ms, against 3 and 8 without polling. Polling was then suspended
  for 100 times each such delay, which is exactly a p99. The factor now grows to 1,600 when the delay repeats. Three
  more rounds could not show whether that is enough: 12, 115 and 13 ms with it, 120, 81 and 25 without, and 394, 8 and 51
  without polling. The machine was noisy, and pgbench's one thread was close to saturation.
- **Spreading links later** (at 0.98 cores for each worker instead of 0.9) might save one polling worker in three. The only
  comparison was disturbed by other work, so the rule stayed.
