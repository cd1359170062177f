# Round trips and packets across a network

## Problem

On loopback the on-sale met its target. On separate machines its worst p99 was 125 to 513 ms, with the compute under 4 cores. To see why, the load generator
got probes that do no work, and learned to run from many machines.

The first such run, before any change below, showed that the engine is not where the time goes. At 40,000 transactions/s, a round trip took 10.8 ms and
every statement's median was within 0.6 ms of that, except the order lookup's 12.0. A checkout took 71.7 ms against a floor of 69.1. Two things stood out:
the round trip had doubled from its idle 5.1 ms, and the update of the sold counter had a p99 of 623 ms where the other statements had 40 to 55. The worst
window was 287 ms. (Only 13,990 of the 20,000 sessions opened: two connecting threads for each process were too few for 18 round trips a session.)

All runs here used 19 virtual machines in three zones (see `docs/performance.md`), whose traffic goes through tunnels. The machines differed between the
three clusters, so compare only within a table.

## BEGIN

The gateway answers BEGIN, so that it crosses one link instead of two. Its median fell from that of any statement to 5.1 ms, beside 13.1 ms for a round trip.

- *Letting the compute teach the gateway* a request and its reply needs no SQL knowledge in the gateway. But each session's first BEGIN would take the long way,
  and early in the ramp those are 2% of all transactions, which is inside the p99.
- *Sending a plain BEGIN in place of the client's request* is simple, but a Query destroys the unnamed statement, and a Parse has to set it.
- *Chosen:* the gateway follows message boundaries, recognizes a few spellings, and forwards the client's own bytes behind a marker message. The marker is
  in the byte stream, so a move carries it with the rest of the pending input.

A random comparison with PostgreSQL found one mistake at once: the gateway accepted `ISOLATION LEVEL SERIALIZABLE`, which the compute refuses.

The same tracking removed another round trip. A session has 1 KiB of credit, so an ORM's statement of 2 KiB had to wait for more. Raising the credit of 20,000
sessions would not fit in two units, so a link may instead have 16 whole requests outstanding without credit. The on-sale's statements are all shorter, and gain nothing.

## A gateway on the application's host

| Gateways, at 32 units and 4,000 sessions, one run each | Round trip | BEGIN | Checkout p50 | Counter p99 | Worst window |
| --- | --- | --- | --- | --- | --- |
| On four machines of their own | 13.3 ms | 5.6 ms | 80 ms | 655 ms | 160 ms |
| On the eight client machines | 5.6 ms | 0.2 ms | 32 ms | 86 ms | 50 ms |

This is the largest gain, partly because the hot counters are held for half as long. Such a gateway must not have the cluster key.

- *A key derived from the cluster key and the database's id* needs no state, but cannot be revoked. With an expiry in it, it depends on wall clocks, whose jumps
  are among our faults.
- *Registering with the controller under a token* would give it route updates, but opens the controller to tenants and adds a credential.
- *Chosen:* it logs in like a client, and the compute returns a key for one link. The password is the only credential, a new login renews the right to open
  sessions, and the cluster's gateways needed no change. The price is that a failover is noticed by an unanswered ping, after a second or two.

## Fewer packets

The round trip doubled under load, and the compute's tunnel used 1.4 cores, so I expected fewer packets to bring it back. They did not, at this rate.

| Least time between two sends of a link | TCP segments a second on the compute's machine, tunnel included | Worst window, gateway machines |
| --- | --- | --- |
| None | 259,000; 243,000; 261,000 | 168 ms |
| A quarter of the shortest round trip | 207,000; 223,000; 238,000 | 160 ms |
| The whole of it, at most 1 ms | 170,000; 178,000; 181,000 | 139 ms |

The segments are from three alternating rounds with application gateways, whose latency reports were lost. The windows are one run each, and their idle round trips (6.9, 7.3
and 6.0 ms) differ as much as they do. The gain appeared nearer to saturation. With functions at 80,000 transactions/s, in one pair of runs, the whole round trip
took the peak's p50 from 10.8 to 7.8 ms, its p99 from 39 to 23 ms, and the worst window from 58 to 24 ms.

A fixed interval would cost up to a round trip on a network that has no queue. So the interval is half of what the mean round trip exceeds twice the shortest
by, at most the shortest, and eight sends may come early. That rule is in the later runs, but was not compared with the fixed ones.

## Fewer bytes: no gain

The next guess was bandwidth, since seat maps make up about 60 MB/s. The commit "Add a switch that compresses results between compute and gateway" sends
batches through LZ4. Alternating, with application gateways and a declared counter:

| | Round trip under load | Worst window |
| --- | --- | --- |
| Plain | 8.5, 6.8, 5.9 ms | 78, 59, 56 ms |
| Compressed | 6.7, 6.4, 7.3 ms | 58, 54, 68 ms |

The first plain run started cold. There is no difference, and compression under TLS leaks through packet lengths, so it was removed again. Why the round
trip doubles under load remains open. The probes that do no work slow down exactly as the statements do, and so does the hop from a client to its gateway,
which takes 5 ms under load for a BEGIN that the gateway answers at once.

## The hot counter

A declared counter column removes the last statement whose tail is not the network's. With application gateways, its p99 was 14 ms, against 17 ms for `SELECT 1` in the
same run, and 86 ms undeclared in the table above.

## Emulating the network

The kernel may lack netem, which also needs root. A proxy process would add two wake-ups and a copy to each message. So `tusker up --round-trip-ms` delays output
inside the processes, on one end of each link.

Two delays of 0.25 ms give a round trip of 0.8 to 0.9 ms on an idle cluster, so the emulation is pessimistic by about 0.3 ms a statement, or 1.5 ms a checkout. Loopback, TLS and
waking from the timers share that; they were not measured apart. With a checkout's floor at 7.5 to 9.6 ms, the interactive mix misses 10 ms while sessions are opening, and holds 8 to 9 ms
once 4,000 of them are open. At 150,000 a second it completed 110,000. That run was not profiled; the six gateways, which also run the emulation's timers, are the first suspect.
