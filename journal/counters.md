# Counters

## Problem

An interactive transaction holds an updated row until its `COMMIT` arrives, so one row takes one commit for each round trip. With
5 ms to the clients that was 114 commits/s. On separate machines, the section's counter was the on-sale's slowest statement.

## Options

| Option | Verdict |
| --- | --- |
| Several uncommitted versions of a row, with logical undo | Changes the stored format, recovery, purge and every reader. Not built. |
| Spread the counter over hidden rows | The bound needs all of them, and reads must add them up. Not built. |
| Apply increments at commit, and check the bound there | The sale would fail at `COMMIT`, after the application was told `UPDATE 1`. Not built. |
| **Reserve in memory, write at commit** | Chosen. The commit writes an ordinary version, and a crash loses only reservations of transactions that it aborts. |

The declaration is a column option, because PostgreSQL's grammar has those and `pg_dump` copies them from `pg_attribute`. A table
option that named the columns would break when one is renamed.

Bounds are not extracted from the conditions. The planner only proves that they are convex in the counters, and the executor
evaluates the real statement on the extreme values. So `WHERE`, `CHECK`, overflow and bounds on several counters are one mechanism.
Every subset of the pending increments is safe: the one reserved last was checked against a range that included the others.

Three details keep increments from waiting in other ways:

- A transaction's reads add its own increments. Writing the row at the first such read would have been simpler, but two
  transactions that increment and then read would deadlock.
- If the statement also succeeds on the snapshot's version, its reply waits for no flush. Past 32 newer versions it waits instead of
  searching on.
- Near the bound, a statement first waits for the pending increments without queueing for the row. As an ordinary update, each
  session in flight would hold the row for a round trip at the moment of selling out.

## Result

`bench/hot_counter.py` with 600 clients, four gateways, 5 ms to the clients and 64 units, all on one 32-vCPU machine. Three alternating
runs of about 5 s after the logins. The three details above were not measured by themselves.

| Column | Commits/s | Mean latency |
| --- | --- | --- |
| Ordinary (4c3fcd0) | 114, 114, 114 | 5.3 s |
| Counter (b60015b) | 24,983, 25,150, 24,011 | 24 ms |

Three round trips take 15 ms, which allows 600 clients 40,000 commits/s before any flush. Runs that sold out, with 600 and 2,000
clients, ended exactly at the capacity. With the check of the extreme values removed, 22 of 1,000 simulator seeds report a violation.
