# The history checker

## Problem

The simulator and the unit tests share their authors' view of the system. Something had to judge real processes by the
promises alone. `tests/history` was written from the promises and the user documentation, without reading `src/`.

## Design

| Choice | Alternative, considered but not built | Reason |
| --- | --- | --- |
| A graph of snapshot and commit events, which must have no cycle | A search for each of Adya's cycles among transactions | One linear pass decides all of them, G-nonadjacent included. A snapshot for each statement gives `READ COMMITTED` on the same keys, and is stricter than Adya's definition. |
| Real time as a chain of clock nodes | An edge for each ordered pair | Linear, not quadratic. |
| The final lists give the version order | The longest list that was read | Every append is ordered, and every unknown outcome is resolved. |
| Rounds of a minute with their own keys | One history | Memory and checking time do not grow with the run. The cost is a few seconds without load between rounds. |
| Reads of failed transactions are checked | Only committed ones | With early lock release, a read of a commit that is later lost is the main risk, and the reader then usually fails. |
| One fault at a time, each with a declared impact | Independent faults | Any error outside a fault that allows it is a violation. Overlaps are compound faults, such as `stop_random_nodes`. |

Two tests show that it sees real anomalies, beside the constructed ones. Restoring all six disks gave 347 lost commits,
219 reused identifiers and 270 wrong statuses in 1,206 transactions. A real history fails once its `READ COMMITTED`
transactions are relabelled `REPEATABLE READ`.

## Runs

All ran on one 32-core machine that builds and other tests shared (load 25 to 160), with a resize request every second.
Durations include the pauses between rounds. The clients are throttled, so the counts say nothing about speed.

| Run | Commit | Seed | Duration | Faults | Transactions | Writers acknowledged / unknown | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first 22 kinds of fault | `752cf07` | 1 | 37 min | 291 | 770,656 | 513,130 / 861 | One false alarm (below). Planned for an hour, but cut short. |
| Only resizes: 478 size changes | `4f8f13a` | 2 | 10 min | 0 | 288,575 | 204,936 / 0 | No violation, and no error but conflicts. |
| Membership changes, index rebuilds and rollbacks, with crashes | `6bbf434` | 3 | 8 min | 94 | 218,513 | 155,010 / 337 | No violation. |
| Moves, with and without crashes | `9ced096` | 4 | 8 min | 63 | 213,282 | 152,627 / 15 | No violation. |
| ASan and UBSan, 45 clients | A build before `db move` | 5 | 5 min | 36 | 112,515 | 77,454 / 201 | No sanitizer report. |
| TSan, 45 clients | The same | 6 | 5 min | 29 | 44,522 | 31,071 / 264 | No sanitizer report. |
| 90 contending clients, without moves | `13c655e` | 7 | 5 min | 46 | 121,014 | 73,912 / 789 | No violation. |
| All 28 kinds of fault, of which 27 were drawn | `13c655e` | 1 | 9 min | 77 | 220,341 | 153,600 / 234 | No violation. Stopped after 8 rounds to free the machine; the ninth was not checked. |
| 90 contending clients, with moves | `88941fa` | 7 | 5 min | 48 | 88,545 | 61,437 / 755 | No violation. Both moves finished. |

The sanitizer runs reported `memory-above-cap` throughout, because the sanitizers' own memory counts, and the first of them
two failed `db move` commands, which that build lacked. They reported nothing else. In the other runs, the longest interval
without a commit during a fault that must be tolerated was 0.6 s.

The hour-long run ended in its 32nd round, when all client processes failed to finish their files. The files end at
multiples of 4 KiB and no traceback was written, so the shared disk was probably full. That round was not checked.
**No uninterrupted hour is recorded here yet.**

## Findings in Tusker

No run found a lost commit, a wrong answer, a crash or a hang. Three behaviors are within the promises but worth knowing:

- **A move can starve.** With 90 contending clients, whose transactions lasted up to 0.8 s, `db move` did not finish in
  120 s (`13c655e`, seed 7, `--clients 90 --rate 1500`). The compute waits only 100 ms for open transactions, and clients were
  served throughout. That run was stopped unchecked, and repeated without moves. With 15 clients every move finished.
  Since `88941fa` the wait doubles with each attempt, up to 1.6 s, and that seed passes with moves.
- **A paused compute blames storage.** After an 11 s pause with healthy storage, it failed a page read with 58000 and a commit
  with 08007, and logged a lost quorum for 0.3 ms (seed 1, round 24). Its timeouts count the pause.
- **A paused gateway keeps its share of the port.** New connections that the kernel gives it wait for the client's timeout.

## Mistakes in the checker

| Report | Cause | Change |
| --- | --- | --- |
| No session got 57P02 after a compute was killed. | The gateway sends it, but psycopg 3.1 drops a FATAL result when it then reads the end of the stream. | The nemesis reads one session's error through libpq. |
| No failover within 30 s of pausing a host. | The history showed commits after 2.6 s. All six probe connections had gone to the paused gateway. | The probe reconnects after 2 s, not 5 s. The limit is still 30 s. |
| 40001 for the client that shares no rows. | Its gateway died during a commit without a quorum. It reconnected, and conflicted with that commit, which was still in progress. The error was right. | It moves to a new key after an unknown outcome. Any 40001 is still a violation. |

The first two ended an earlier attempt at the hour after three rounds.

An audit of the changes to the tests found that `6e88b9d`, which added moves, had weakened two things. It dropped
`stop_gateways` from a seeded schedule, and it made the long-transaction client idle at times in every run, although only a
move needs that. The schedule is restored, and the client now idles only in runs whose faults include moves. The runs with
seeds 4 to 7, and the last one with seed 1, had the idle intervals.

## The hour, on a machine with other ephemeral ports

An attempt at `99ec2c4` ended after two rounds with `no-recovery`. That machine's ephemeral ports begin at 16384, and the tests had assumed
32768. While `storage-1` was down, an outgoing connection took its metrics port, and the node could not start again. No answer was wrong.
The tests now read the range from the kernel. The run also showed a bug in `tusker up`: it took a node for started as soon as its first
port listened, and then waited two minutes for a node that had exited. It now waits for the node's last port, and reports the node's error.

The hour was then run at `c01bb6c`, with the same seed, on that 8-core machine: 51 rounds and 3,233 s of recording, with **no violation**. It had
1,361,561 transactions (926,037 acknowledged writers, 84,711 refused, 1,358 unknown), 2,355 size changes, and 510 faults of 28 kinds. The longest
stall of commits during a tolerated fault was 0.46 s.

## The check before the release

### What was added

The list of promises had entries that nothing checked from outside: lock stamps, the early `UPDATE 1`, the CPU cap, the cache through a
resize, memory during a resize, the loss of etcd, and all of it beside an on-sale. The existing clients keep their seeded choices. The
new ones do not count as progress in `stalled-commits` or `stalled-reads`. The two new faults change which faults a seed draws.

Each new check rejects constructed histories in `test_checker.py`. These builds with a planted bug show that the workload reaches it too:

| Planted bug | Result in 40 to 50 s, with only `lose_quorum_briefly` |
| --- | --- |
| Advisory and table locks ignore their stamps | 74 `oversell` |
| Row locks ignore their stamps | 35 `oversell` |
| `UPDATE 1` comes early whatever the durable row would give | 4 `undurable-read` in 10 faults; none without the bug |
| `shrink_victims = address` (an option, not a build) | The hot set misses after a shrink |

The first counter workload missed the third bug. A `WHERE` that the snapshot's version fails does not wait for the row, so it cannot leak;
a `CHECK` can. And the commit that a fault stalled had nearly always been sent before the fault was certainly in effect. Holders now
sometimes sleep before they commit.

A script that is not in the repository tried 1,480 directed cases of the early reply at `b7ebb8d`: 10 kinds of commit held without a quorum,
37 sequences of statements, both levels, sent before and after the commit. In 592 some reply came early, always the one that the
durable state gives. Another put three recorded databases and 12 mostly idle ones on two hosts of 24 units and 640 MiB, and killed agents,
storage nodes and the controller. It allowed no error, and the idle sessions checked their locks, settings and prepared statements.

### Runs with an on-sale

Each had an 8-core machine to itself, a resize request every second, and an on-sale of 4,000 transactions/s on 1,500 sessions (3,000 and 1,000 in
the first). The seconds are those of recording. The counts of transactions leave out the on-sale's.

| Commit | Seeds | Seconds | Transactions | In the on-sale | Result |
| --- | --- | --- | --- | --- | --- |
| `1016826` | 12 | 984 | 553,958 | 3.1 M | `cpu-above-cap` |
| `f8ff38b` | 30, 54 | 1,136 | 603,937 | 4.8 M | `cpu-above-cap`, `no-recovery` |
| `a57b2f0` | 130, 154 | 2,234 | 1,075,772 | 9.8 M | No violation in 311 faults. At most 96% of the memory cap, and 108% of the CPU. |
| `d266862` | 30, 254 | 910 | 393,864 | 3.9 M | `unexplained-error` in one of 126 faults. Both were stopped to take the fix. |
| `c494176` | 330 | 463 | 226,813 | 2.2 M | No violation in 66 faults. |
| `c494176` | 354 | 480 | 158,975 | 2.0 M | 51 faults of etcd, membership and the quorum. `cpu-above-cap` in one round. |

The directed cases and the short hosts passed at `d266862` too, with 11 automatic moves of idle databases.

### Findings

| Finding | Cause | State |
| --- | --- | --- |
| `no-recovery` at `f8ff38b`, seed 30: after a drain and a crash of the compute, a member stayed empty for good. The drain had reported success. | The copies were moving back to the volume's first six nodes. An empty copy reports that membership as committed, and the controller believed any one node. So etcd named the new node while the log still named the drained one, and `node remove` would have dropped a real copy. The hour at `c01bb6c` had not hit it. | Fixed in `9a49d20`, with a test. No answer was wrong. |
| `cpu-above-cap` at `1016826` and `f8ff38b`: 110 to 113% in 7 of 32 rounds | A burst of 0.4 s is 8% of a window by itself, and every growth added a new one. | Reduced by `981af94` and `06ad279`, but **open**: 111% in 1 of 64 later rounds, as the size alternated between 1 and 4 units without a quorum. Each growth still adds tokens and cancels the bucket's debt, which is the likely cause. |
| `unexplained-error` at `d266862`, seed 30: after etcd was wiped, the agent killed the running compute. | `tusker up` had registered the storage nodes just before the agent returned. The leader took known nodes for polled ones, and sent the agent an empty state 66 ms before it restored the record. | Fixed in `c494176`, with a test. No commit was lost. |

Nothing compares a volume's membership in etcd with that in its log afterwards. The first finding would have healed by itself if something did.

### Audit of the changes to tests since `99ec2c4`

| Change | Verdict |
| --- | --- |
| `8e1b562`, `b6df575`: the simulator no longer blames an absent row on a later delete | Right. With the old check restored, 4 of 16,000 seeds fail, and in each the row is also absent in a durable state that the read may use. With a planted bug that shows a delete before it is durable, the new check fails 24 of 3,000 seeds with "read before durable: the delete". |
| `c01bb6c`: test ports below the kernel's ephemeral range | Right. The range is unchanged where that starts at 32768, and no limit, seed or workload changed. |
| `ed041b9`: the test of prewarming after a move read for 13 s instead of three times | **A weakening**: a move did not hand over the current hot page list. `007af85` fixed the product and restored the test. |
| `ed041b9`: the fencing test kills the agent instead of pausing it | Right. A paused agent removed the old writers before they could be fenced. `pause_host` and another test cover that case. |
| `987ae37`: the same test waits until every thread has stopped | Right, and stricter. It had once found a row that was inserted after `SIGSTOP`; threads run for milliseconds after that signal. That run could not be examined, so the cause is inferred. The nemesis had the same window, and now waits too. |
| `2d974b8`: a failed fsync may explain damage in the simulator | Right. The check was new, and the simulated disk does tear such blocks. |
| `0003417`: schema changes may fail with 55006 | Acceptable. The fix added that error, for an index that is rebuilt while it is dropped. The checks of the data are unchanged. |
| `3f85899`: the test of 20,000 sessions lost its shrink under lock waiters | Restored in `0b8a9d9`. |
| The others | Additions, renames, stricter assertions, or unit tests that follow a changed policy. |

## A second hour

Seed 2 at `06ad279`, with the added checks and faults, stopped after 45 rounds (2,899 s, 1,438,255 transactions). Round 44 had the only violation: just
after `wipe_etcd`, the compute was ended and its sessions closed. That matches the bug that `c494176` fixes (`control-plane.md`). No answer was wrong, and no
commit was lost. No whole hour has run on a commit with that fix. Two runs of `--faults wipe_etcd` with it, 148 wipes in all, had no violation.

## The check before the second release

Since `cfbb598`, the storage node had a new format and threads, admission and the control plane were rewritten, and the gateway answered `BEGIN`.
Counters, routines, roles, temporary tables and `LISTEN` were new. Their authors wrote none of the following checks.

### What was added

The clients for savepoints and for escrow came with those changes. Their checks hold, but never compare a declared counter's `UPDATE 1` or
`UPDATE 0` with what was durable. Three new clients do, and the set-up now requires `Row Lock: INCREMENT` in the plan. Others write the main lists
through a function and a trigger, listen, and keep a temporary table under a restricted role. The earlier clients keep their seeded choices.

A build that notified before durability, and dropped undelivered notifications in a move, gave 9 `stale-read`, 2 `undurable-read` and 1
`lost-notification` in 80 s. The other new clients were not tried against a planted bug.

### On one machine

It had 32 cores, shared with builds (load up to 185), and a resize request every second. The data was on tmpfs, except for seed 406. **No run had a
violation.** The longest stall during a tolerated fault was 1.6 s, and the compute used at most 98% of its memory cap and 105% of its CPU.

| Commit | Seed | Run | Seconds | Faults | Transactions | In the on-sale |
| --- | --- | --- | --- | --- | --- | --- |
| `d4ddb6e` | 401 | Any fault, without the new clients | 655 | 75 | 237,738 | 1.4 M |
| `d4ddb6e` | 402 | Quorum losses, moves and crashes | 413 | 55 | 260,690 | |
| `4c629c8` | 404 | Any fault | 743 | 96 | 254,448 | 3.4 M |
| `135af8d` | 405 | Through an application gateway | 375 | 43 | 198,960 | |
| `135af8d` | 406 | With 32 clones | 375 | 62 | 209,370 | |
| `ba63d25` | 407 | With 19 restores from the archive | 227 | 27 | 153,014 | |
| `73fe3fe` | 408 | Any fault: `run --seconds 780 --onsale-rate 4000 --onsale-sessions 1500` | 655 | 84 | 294,898 | 2.8 M |

Seeds 405 to 407 used scripts that are not in the repository. Each clone had to hold every commit acknowledged before the command, nothing that the
source lacked, whole transactions, and the balances that those imply. For a restore, the bounds were 2 ms on either side of its time.
No uninterrupted hour was run on these commits.

### On 12 machines

Two compute hosts, six storage nodes and two gateway machines ran in three zones. Two more each ran `history record` on a database of their own, with
an on-sale of 4,000 transactions/s on 1,500 sessions, and a random size every second. Power loss dropped unsynced writes.

| Commit | Faults | Seconds | Size changes | Transactions | In the on-sales |
| --- | --- | --- | --- | --- | --- |
| `d99f02e` | A zone cut off, then without power; a storage machine destroyed and replaced; three storage nodes cut off for 16 s; power loss of all storage, etcd and compute hosts; each compute's zone cut off, once in one direction | 270 | 474 | 180,687 | 2.2 M |
| `eb9b04c` | A storage machine destroyed as another lost power; a zone cut off; three nodes' replies lost for 14 s, ending in that general power loss; another one 13 s after the restart; each compute's zone cut off | 190 | 314 | 104,807 | 1.6 M |

`history check` found **no violation**, and `db verify` no differing page. Commits resumed 3.4 to 4.2 s after a compute's zone was cut off.

A script then added the faults' times to the records, to apply the checks of errors, delays and durability too. The longest stall during a tolerated fault was
1.1 s. It reported one `unexplained-error`: a due 58000, 0.2 s before the power loss, whose connection closed during the following `ROLLBACK`. A record
has no time for that `ROLLBACK`. Ten more such records fall just after it, and no timed disconnect precedes the power loss, so that is the inferred cause.

### Audit of the changes to tests since `cfbb598`

| Change | Verdict |
| --- | --- |
| `7f20813`: when faults end, the simulator restarted every node that was still starting | **A weakening**: it would rescue a recovery that hangs. `66ed580` restricts it to nodes whose disk refused a write. |
| `4125bd6`: the benchmark compared memory with the largest cap of three polls | **A weakening**: the first 100 ms after a shrink went unchecked. Since `d99f02e`, only samples taken during a status query get three. |
| `2f07dc7`: `plan_drift.py` repeats a slow statement until it recovers | The old script measured its own sampling interval. The new one is **weaker in one way**: the sale pauses during the repetition. |
| The test of hot pages runs with prewarming, and cold pages replace the naive shrink as its control | Acceptable. Both options are gone, and no prewarming follows a shrink. |
| `f6ea5d0`, `97b4b1b`: the simulated rate limit during a catch-up was lowered after failing seeds | Acceptable. The check was new, and the value is a setting of the product. It shows an assumption, which `docs/promises.md` now states. |
| A simulated host answers with a reset after a power loss that dropped its close | Right. TCP does so. |
| `locks.txt`: a duplicate of a row that was read as missing gives 40001 | Right, and in the changelog. 23505 was a non-repeatable read. |
| `reply_before_durable` moved into the simulator; a test of membership also pauses the agent | Equivalent. The agent now replaces a paused compute. |
| The differential test ignores the kind of a violated constraint in schema changes, and accepts 42703 for 42702 | Acceptable. Both servers must still fail. |
| The simulator has new faults and statements, so each seed draws another run | Additions. The other changes are moves, additions, or follow a changed policy. |
