# The load generator's share of the tail

## Problem

At 100,000 transactions/s the clients' own dispatch delay had a p99 of 5 to 10 ms, and their loops stalled for up to 32 ms, half of it off
the CPU. The earlier guess was that they needed a second machine. Every figure here is one run on 32 vCPUs with under 4 s of stolen CPU,
unless it says otherwise.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| One CPU for each client process | Worse at 100,000/s: p99 819 ms, at a p50 of 0.8 ms, with 46,656 preemptions during stalls | Yes, with the next |
| No client on CPU 31 | The disk's only interrupt, `kblockd` and the direct I/O completion workers all run there, so one client process fell behind. It also follows that a client could delay every journal write. | Yes |
| Clients poll for 200 us, and sessions are opened on spare CPUs | With the previous row: dispatch delay p99 from 1.09 to 0.07 ms at 40,000/s, and from 10 to 0.1 ms at 100,000/s with 2,000 sessions. Not measured apart. | Yes |
| SHA-256 through an OpenSSL `ENGINE`, which skips a lookup in each of SCRAM's 4,096 iterations | 4.08 to 3.13 ms for a connection in a single-threaded loop, and 2.25 ms with jemalloc | No: too little for a deprecated interface |
| libpq 18 with its own OpenSSL | 3.37 ms in that loop; with TLS 5.3 instead of 9.0 ms | As `run_case.py --client-libraries` |
| Pipelining the statements whose results are not needed | Worst window at 100,000/s from 819 to 26 ms, before the other changes | As `--pipeline`, off: it turns the interactive update of the hot counter into a pipelined one, which is an easier benchmark |

A polling client yields its CPU, and a `SCHED_IDLE` thread that is opening a session then keeps it for a time slice. That is the likely
reason why ten processes on ten CPUs had a dispatch delay p99 of 4.6 ms over a ramp to 20,000 sessions, and seven had 0.8 ms (with 21 s stolen). Seven left too
few CPUs for libpq 15's SCRAM, which fell 4 s behind.

A polling client saves the server the interrupt that would wake it. That holds for both systems in `compare --variant onsale`. pgbench and
sysbench do not poll.

## Found by the new variants

`--variant sizes` served 156 transactions/s at 1 unit and 5,259 at 2. The CPU limiter paused for its debt, about 100 us, and two threads'
sleeping and waking used the whole quarter core.
