# Threads that lose their CPU

## Problem

The on-sale's p99 followed the CPU time that other work took from the machine. A link, a gateway's sessions and the commit path
each belong to one thread, so a thread that is off its CPU for 20 ms delays a large share of all sessions by as much.

`bench/occupy_cpus.py` reproduces it: two of the compute's 16 CPUs, other ones each time, are taken for 20 ms in every 100.

## Measurements

32 vCPUs, 1 GiB of data, 64 units, 2,000 sessions, 40,000 transactions/s, 64 MiB for each storage node. Each figure is the median
of the one-second p99s of a peak of 10 or 12 s, in ms, for three runs.

| Other process | Code | All transactions | Reads |
| --- | --- | --- | --- |
| None | c052ce7 | 3.8, 4.6, 3.7 | 0.7, 0.4, 0.4 |
| Ordinary priority | c052ce7 | 3.9, 4.3, 4.6 | 1.3, 1.2, 1.7 |
| Real-time priority | c052ce7 | 12.8, 15.7, 15.9 | 10.5, 13.7, 12.4 |
| None | 4c3fcd0 | 7.7, 3.8, 3.3 | 1.0, 0.4, 0.4 |
| Real-time priority | 4c3fcd0 | 18.7, 17.9, 17.2 | 12.1, 15.5, 14.8 |
| None | 4c3fcd0 with the monitor | 3.7, 3.4, 4.4 | 0.4, 0.4, 0.5 |
| Real-time priority | 4c3fcd0 with the monitor | 4.8, 3.9, 5.0 | 1.0, 0.8, 0.9 |

The last four rows come from alternating runs.

The first guess was that workers would have to take over each other's links and queues. The first three rows showed that against an
ordinary process the kernel already does well enough. It fails only when the other process keeps the CPU for itself: a thread that
wakes gets an idle CPU, but one that was preempted stays in its run queue until a periodic balance finds it, although half of the CPUs
are idle. Polling makes it worse, since a thread that polls never wakes.

## Choice

Taking over a worker's queue would not cover a gateway, the volume's thread, or a worker that is preempted inside a spin lock. Moving
the thread covers them all. While some loop of a process polls and is busy, a monitor thread reads each awake loop's CPU clock every
0.5 ms. If the clock has not advanced, it narrows the thread's affinity to one other CPU and widens it again.

## Limits

It cannot help when a hypervisor withholds the virtual CPU, because the guest cannot move a thread that it believes to be running.
That needs dedicated cores.

## Long statements

Statements that began together at one unit used to share that worker to their end. A statement that has computed for 4 ms now moves
its fiber to a less loaded worker at a yield, and leaves a worker that holds links if another is free. Four 5 s statements that start
at 1 unit take 5.0 s, against 5.1 s at 24 units (one run). The price is a rule: no pointer to a `thread_local` may be kept across
`YieldIfNeeded`.
