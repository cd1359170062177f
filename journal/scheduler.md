# Scheduling statements on workers

## Problem

A wake-up across threads costs about 50 us here, and a typical statement 2 to 20. So a statement should run where its
bytes were read. But there are only a few links, and one long statement or one busy link must still be able to use 16
cores. The whole process must also stay within its units, without a cgroup.

## Design

- Each link lives on one worker, which runs its statements and writes their output once for each loop iteration.
- A worker that still has queued jobs after 300 us, or that is running a statement which has yielded, gives half of its
  queue to the least loaded other worker. Such a job appends its output to the link under a spin lock.
- A session that a lock release makes runnable runs on the releasing worker, so a hot row stays on one core.
- The CPU limit is a token bucket that holds 0.3 s of the limit, which keeps any 5 s within 110%. The autoscaler is told
  when half of it is spent, so growth normally comes before the first pause.

With 32 clients of a 3.5 ms statement, starting from 13 units, throughput went from 286/s for one client to 3,562/s
after 5 s, on a machine with a load average of 27 from other work.

## How many workers hold links

The first rule was one worker for each 0.7 cores of process CPU time. It feeds on itself: more workers read smaller
batches, which costs more CPU, which asks for more workers. The rule now counts only the time inside jobs, and keeps
that below 55% of each worker. Reading and writing take the rest, and shrink by themselves as batches grow.

I have no clean measurement of this change by itself. The one comparison (60,000 point reads a second, 0.50 cores
before and 0.59 after) ran under a load average of 27 to 42, and both versions kept most of the work on one worker.

The rule then looked wrong for short statements. With 64 clients of point reads on a quiet machine, Tusker did 107,000 a
second and PostgreSQL 268,000. Jobs of 2 us never reach 55%, so one worker served all twelve links, and each request
waited for the system calls of the others. Two changes followed:

- Links also spread when the process uses more than 0.9 cores for each worker that holds them.
- A gateway opens one link to a database, not two. Work reaches further workers by offloading anyway.

One 3 s run of each, on a machine with a load average of 35, where the first change had no chance to apply:

| Point reads a second | Two links | One link |
| --- | --- | --- |
| Without the 0.9 rule | 58,011 | 74,083 |
| With it | 57,877 | 72,222 |

Polling and the Unix socket changed these costs: see [wake-ups.md](wake-ups.md). The single link was later suspected of
doubling the on-sale's median. Alternating runs on a quiet machine showed no difference (0.48 against 0.53 ms).

## Stacks

The limit on parked jobs follows the size (128 for each core, at least 48), which bounds a storm of page misses. A fixed
limit would let 48 calls of `pg_sleep` block a small database. So the limit is extended, against the accountant, when no
parked job has ended for a millisecond.
