# Wait events and activity metrics

## Problem

A commit that waited for storage showed as `idle`, and no metric gave latency or errors. PostgreSQL's method, a variable that the backend sets around each wait, covers only some
of Tusker's waits. A session has a fiber only while it runs, and it waits for the quorum, admission, a worker and most locks without one.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Where the event is kept | A field of the session, set at every transition | Each of the state machine's paths must maintain it, and an idle connection is limited to 256 bytes. |
| | **Derived from `ConnectionState` when it is read.** A running turn gives its fiber a slot in the connection's buffers. | Queues and held output cost nothing. `Fiber::Park` sets `Other`, so a new wait is never shown as running. |
| How time is attributed | Two clock reads and a table update for each wait | Exact, but the cost grows with the request rate, which peaks when it matters. |
| | **Samples** | The cost depends on neither the rate nor, apart from copying the list of pids, the session count: at most 2,560 visits a second. Short waits are estimates. |
| Idle databases | A permanent timer | 3,000 computes would wake 30,000 times a second. |
| | **Input starts the sampler, which stops after a pass without an active session.** | A lone request costs two timers. |
| Series | All for every database | About 110 times 3,000, or 330,000. |
| | **Activity series for five minutes after a request** | The earlier series stay for all, because existing alert rules read them. |
| Scrapes | A call to each compute | It wakes every idle process. |
| | **The health check's last reply**, after 10 s without activity | The first seconds of new activity can be reported one check late. |

Statement latency is measured from the request's arrival to the release of its reply. Measured in the executor, as `pg_stat_statements` does, it would omit both the queue and the commit.

`db sessions` runs on the compute's background loop, through the agent, because any SQL session needs a connection slot, a worker and memory. It keeps a heap of the first
sessions instead of sorting all. It reports a lock's holders only: with 20,000 waiters, `pg_blocking_pids` of each would total 200 million pids.

## Cost

The compute's CPU time per transaction, from `/proc/PID/stat` over 10 s of the peak of
`tusker bench onsale --scale small --units 16 --rate 2000 --sessions 2000 --time-scale 0.1 --peak-seconds 12`:

| Run | Before | With wait events and metrics |
| --- | --- | --- |
| 1 | 194 µs | 197 µs |
| 2 | 202 µs | 202 µs |
| 3 | 183 µs | 188 µs |

That is 1.4% on average, and 2.7% in the worst pair. Each pair ran side by side on an overloaded 32-core machine, without scrapes, and runs differ by more than the versions do.
The full-scale sale has not been measured.
