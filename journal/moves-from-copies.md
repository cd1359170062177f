# Moving sessions as their gateways' copies

## Problem

With 20,000 sessions, a move stopped commits for 308 to 350 ms, and killing the compute for 48 to 54 ms. The move did serial work for each idle session:

| Pause | Detach | Write | Exit and promote | Load | The rest |
| --- | --- | --- | --- | --- | --- |
| 1 to 4 ms | 44 to 51 | 41 to 56 | 51 to 66 | 94 to 148 | 40 to 109 |

After a crash, the next compute serves at once, and [resumes sessions from the gateways' copies](session-resumption.md), those with a request first.

## Design

A gateway answers `kPause` with the idle sessions that it could resume. The compute detaches those whose state the copy covers, with no turn or record for each, and saves only their ids and start times.
The gateway then sends the `ResumeSession` of a crash, with the move's token added. Both sides have to agree: only the gateway knows whether it has dropped a copy, and only the compute knows what a copy omits.

A resumption may end a session in cases where a move must not. Each one is closed separately:

| A resumption | In a move |
| --- | --- |
| Fails the unanswered requests, of which the gateway keeps only a part | A session with input is saved whole. Only those that sent a request during the pause have any. |
| Loses an unnamed statement whose Parse the client did not wait for | The compute adds it to the copy in the handover. The first version saved such sessions whole, which would have left most drivers without any gain. |
| Checks the role's `LOGIN` and `CONNECT` | The old compute runs the same check, and saves the session whole if it fails. Skipping the check instead would let a session escape `NOLOGIN` followed by `pg_terminate_backend`, which could not find it at first. |
| Is refused after a rename | The successor knows the ids that it awaits, accepts them, and counts them as holders of the old name. |
| Is refused by the compute that the session left | A compute that has called the move off still has the session, and the token attaches it. |
| Waits 60 s for a compute, and keeps temporary tables for 30 s | A session with a token waits without a timeout. One with temporary tables is saved whole. |
| Needs a valid password on an application gateway | Those sessions are saved whole, as before. |
| Shares no statement whose description has changed | A copy may have 64 KiB, and all of them a quarter of the memory cap. The successor waits for as much memory as its predecessor's sessions had, so a database still leaves a host that has filled up. |

Closing the links and letting every session take the crash's path was rejected for the first row. Loading the saved file lazily would have kept the detach and the write.

### Sessions that have yet to resume

At first the successor knew only their ids. With a gateway paused right after the handover, `pg_stat_activity` was empty, so `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = ...`
after a password change ended nothing, and no `CONNECTION LIMIT` counted them. In 0.2.1 both worked throughout a move.

The handover now saves one role and application name for each group of sessions, and `sql::Database` has an entry for each awaited session. Two options were rejected without being built:
a whole `Session` for each is the load that this design removes, and a `pg_stat_activity` that waits for the resumptions would hang with a late gateway.

## Results

0.2.1 against this design with the entries for awaited sessions, alternating on 32 EPYC vCPUs, pinned as in docs/performance.md, on disk and without TLS. After `onsale --variant load` and `db resize --min-replicas 1`:
`onsale --variant move --scale full --data-mib 1024 --units 64 --rate 40000 --sessions 20000 --ramp-seconds 22 --peak-seconds 27`. The host stole much CPU in all runs but the last, so not all sessions had opened at the move.

| Run | Stolen CPU, s | Sessions loaded | Awaited | Longest gap in commits, ms | Worst window's p99, ms | `COMMIT` p50 and p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.1 | Not reported | Timed out after 120 s | | | | |
| New | 809 | The load fell behind, and the move took 25 s | | | 5,636 | 92, 250 |
| 0.2.1 | 160 | 18,019 | | 324 | 377 | 2.1, 20.5 |
| New | 298 | 416 | 14,234 | 119 | 147 | 4.4, 25.1 |
| 0.2.1 | 288 | 14,086 | | 312 | 319 | 5.4, 28.2 |
| New | 0.6 | 45 | 19,956 | 84 | 65 | 0.9, 8.7 |

The two runs with similar stolen time and sessions differ 2.6 times in the gap. The quiet run still misses the target of 50 ms, and its gap was not broken down. In the four complete runs, no session closed and every check passed.

Six earlier runs were wasted: warming the destination outlasted their 8 s peak, so the move had no sessions. A peak needs about 30 s.
They do show what remains without sessions, with 560 MiB cached: 25 to 33 ms from the saved file to a serving successor, of which the old process's exit takes 8 to 13.

On a machine with a load average above 100, at 3,000 transactions/s, one run each:

| Sessions | Moved as copies | Longest gap in commits | Pause, detach, write |
| --- | --- | --- | --- |
| 10,925 | 10,897 | 123 ms | Not recorded |
| 7,239 | 7,203 | 114 ms | 11, 27 and 7 ms |

`tests/session_simulation` moves a session between its random crashes, and catches a move that omits the unnamed statement.
