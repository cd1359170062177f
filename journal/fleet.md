# The fleet

[docs/fleet.md](../docs/fleet.md) has the current figures. Unless stated otherwise, the runs here had 3,000 databases and the whole cluster,
with its clients, on one otherwise idle 8-core virtual machine with 32 GB. Each is a single run.

## A cold start collapsed

The first attempts were on the 32-core development machine while it also compiled:

| Agent | Result |
| --- | --- |
| Starts all 3,000 computes at once | Not finished after 120 s, at a load average of 70. Openings timed out and were repeated. |
| 64 at a time, and a slot expires after 3 s | 13 s on databases that had long been idle. Not finished after 120 s just after they had all been written to. |
| The same, with slots of 15 s | 74 s, just after the writes. The disk filled up during this run. |

The wrong guess was that the load on the machine caused this, and that the full disk was a coincidence. On the idle 8-core machine it failed
just the same: 15 s after the restart the 23 GB disk was full, and 77 of 3,001 volumes had opened. A storage node had appended 22 KB of new
log, and **copied 2 GB of old log forward**.

After a restart, a node does not know that the last frames of a volume committed, so it cannot checkpoint them until the writer returns. It
keeps its journal short by copying such tails forward. To keep one copy from causing the next, the limit on the journal rose to three times
what the last pass had copied. But a pass covers only the oldest volumes, so with 3,000 tails the limit stayed below their sum, and they went
round for good. Every opening and checkpoint waited for the journal behind those copies. Long-idle databases have no tails, hence the 13 s.

The limit is now three times the sum of all tails. Also, a checkpoint that a writer waits for goes before the thousands that none does. With both
changes the cold start took 24.7 s, with all cores busy, and a node copied 0.33 GB. They were not timed apart.

Stopping 3,000 computes once hung: the launcher waited for a pid that another process had taken since. It now compares start times.

## A migration of every database collapsed too

The migration writes about 300 KB of redo in each database. With 32 at a time it took 21 s. With all at once, the storage nodes fell behind,
every writer timed out, and the cluster **did not recover**: after five minutes it was still at full CPU. The overload sustained itself:

- A stalled writer probed six nodes every 50 ms and resent its log every second.
- A volume with a gap polled for memory every 2.5 ms, or asked five peers for log that none had.
- epoll reported the disk ring once for each pass over 3,000 ready sockets. A checkpoint is a chain of disk operations and four ran at once,
  so a node finished about one a second, and its redo memory never drained.

| Step, each on top of the last | Result |
| --- | --- |
| Memory grants only, with a migration that needed no larger grant | 58000 after 28 s. No recovery in 5 minutes. |
| A migration that needs a grant; writers back off; CPU slots, after an allowance of 16 time slices | Failed after 37 s. 0.5 checkpoints a second. |
| A slot is kept until its log commits; 32 small checkpoints at once; catch-ups back off | Failed. 2 checkpoints a second. |
| The allowance is 2 ms of CPU time; the disk ring is polled in every iteration; catch-ups without a source wait 2 s; no folding over the memory limit | **33.5 s, no error.** Appends stalled for 6 s. |
| Small volumes do not fold while memory is short | **21.8 s**, no stall. |

The allowance in time slices was the mistake that hid the slots' effect, as far as the code shows: a slice ends only at every 32nd call of
`YieldIfNeeded`, so 16 of them covered most of the migration. Folding was the surprise. It is meant to speed up reads, but here thousands of
folds queued their reads ahead of the checkpoints, and each turned a few KB of records into an 8 KiB image.

A fixed number of slots that expire is not enough, because admission then goes on while storage is stalled. A slot that is held until the
commit closes the loop. Writes that are too short to need a slot are still not admitted by anything; each waits for its own commit.

## Memory grants

| Design | Outcome |
| --- | --- |
| Every database holds its cap | 3,000 x 52 MiB is 152 GiB, for processes that use 2.7 MiB each. |
| A grant grows in small steps | Not built. When all wake, each gets part of what it needs and then waits for the others: a deadlock. |
| A request gets the whole cap, in order, and the grant falls to the use afterwards | Chosen. Work that has begun can finish. It costs one local round trip. |

An idle compute is charged 4.2 MiB: one 2 MiB chunk of the pool, mostly untouched, and 1.6 MiB of runtime. So 3,000 hold 17.6 GiB of grants and use
8 GiB. The pool's minimum of 8 MiB had to become conditional on the grant, or it alone would have needed 23 GiB.

A compute whose agent does not answer takes its whole cap. The alternative is safer for the host, but would make an agent's crash stop queries.

## Sharing scarce units

Asking neighbors to shrink to their demand is not enough. Under ten on-sales everyone is at its demand, so the first to grow would keep its
units, and a schedule made later would get none. The agent now computes the highest equal level that fits, and takes from the largest only what the
others lack; rounding everyone down to the level would leave up to one unit for each database unused.

With 4,000 transactions/s and 1,000 sessions for each of the ten, the 8 cores saturated. The budget was 100% in use and nothing aborted, but
the clients did not finish opening their sessions, so the recorded run uses half the rate.

## Neighbors of an on-sale

A neighbor's query wakes a gateway, a worker and the volume's thread, and renews the read lease at the storage nodes. During an on-sale its median
falls, probably because those cores are already awake, but its p99 rises from about 2 to about 6 ms. The guess was that an idle compute waits for a core. Giving all
their threads a scheduler slice of 100 µs, which lets them preempt others, changed nothing: 2.3 and 5.9 ms. (A first try had 81 s of stolen time, and
61 ms.) The on-sale's own reads had a p99 of 3.8 ms, so the shared gateways and storage loops are the next suspects. That was not traced.

## Metering

The agent could integrate its own grants, but would then lose the time for which it was down. So the compute counts, and the agent saves how much of each
process's counter it has billed. An idle compute sends nothing; the agent extrapolates from its last report.

## Moves

Ten moves of an idle database, with one client querying every 2 ms, paused it for 31 to 34 ms. The first commit after its host was killed came
after 3.3 to 3.6 s in three runs, of which 2.5 s is the heartbeat timeout and about 1 s the old writer's read lease.

Session images go through the gateways, not the controller, so 20,000 of them cost no etcd write and the gateway needs no knowledge of their
contents. That leaves a race: with several gateways, a new session could take an advisory lock before its holder has been restored. The old
compute therefore counts the sessions that hold locks, and the new one starts no transaction until that many are back. One that comes more than
3 s late is closed, since its lock may have been free in between. The alternative, passing all images through the agent before the new compute
serves, was not built.

## What limits the design

These are extrapolations from the measured costs. Nothing ran at these sizes.

### At 400 GB for each database

That is 49 million pages, with a hot set of 30 GB (3.7 million pages) at 1.6 GB for each unit.

| Cost | Measured | At 400 GB |
| --- | --- | --- |
| Checkpoint I/O at the peak | 20 MB/s of redo in records of 125 bytes; 80,000 random reads/s from one disk | 160,000 records/s. A checkpoint comes every few seconds, so in a 30 GB hot set most touch a page of their own: up to 160,000 reads and writes a second on each copy. |
| Warming the hot set | 50,000 misses/s | 73 s. A schedule starts to prewarm 15 s ahead, and a failover starts cold. |
| Rebuilding a copy | 4 GB in 22 s | 37 minutes, for each such volume of a lost node. |
| The page map | 0.2% of the data; 91 µs for a read | 780 MB, more than the 256 MiB cache, so a cold miss costs two reads. |
| Deriving the free slots | Reads every map leaf in turn | 95,000 reads, or 9 s, before the first checkpoint after each idle period. |
| A scrub | 64 MiB/s | 1.7 hours. |
| The longest pause in a shrink | 0.9 ms at 1 GiB, 3 ms at 8 GiB | About 10 ms. |
| A memory request at one unit | Gets the whole cap | 3.6 GB each, so a host serves tens at once and not hundreds. |

**The first limit is checkpoint I/O on one node**, since all of a volume's pages are on each of six nodes and a node is one thread. The scale model hides it,
because a 300 MB hot set puts many records on each page. More redo memory helps until it nears the size of the hot set; the real remedy is to
spread page ranges over more nodes, for which the log and page services are kept apart. Second is the warm-up time, which needs a longer lead and
larger reads. Page ids allow 32 TiB.

### At 100,000 databases

| Resource | Measured, or by construction | At 100,000 |
| --- | --- | --- |
| Compute hosts | 6 MiB of grant, three threads and two of the agent's descriptors each | 586 GiB. At least 11 hosts; 34 at the tested 3,000 each. |
| Storage nodes | A connection for each copy, and a file while it is active; 20,000 descriptors | 600,000 copies: at least 60 nodes, and 200 at the tested density. |
| Idle CPU | 0.12 cores for 3,000, of which etcd has 0.09 | Under 2 cores. No limit. |
| Cold start | 17 s for 3,000 on 8 cores: 45 ms of CPU each | Unchanged, if hosts and storage nodes grow in proportion. |
| Gateways | A link for each database that has a session there | Two descriptors for each session when no two share a link, so 10,000 sessions for each gateway. Links then batch nothing. |
| Routes | About 200 bytes each | 20 MB, which every gateway holds, receives when it reconnects, and rewrites at most once a second after any change. |
| Placement | Visits every record once for each host, for each database that it places | At 30 ns a record (a guess) and 34 hosts, 0.1 s each. Failing over one host takes 5 minutes of the controller's one thread. |
| Usage in etcd | 60 bytes for each database and hour, for 35 days | 5 GB, against a quota of 2 GiB. The retention must fall below 14 days. |

Idle databases are cheap, and the data plane scales by adding machines. **The limit is the control plane**: one etcd for the usage history, one thread that scans all
records, and whole route tables. Each is reached at a few tens of thousands of databases. Indexes and an external store for usage would
remove them; several clusters behind one name would also bound what one failure can affect.
