# Output for a paused gateway passed the memory cap

Found by sampling a compute's memory in `/proc` while its gateway was paused.

**How it showed.** 300 queries at 1 unit begin, the gateway is stopped for 3 s, and each query then produces 300 KB. The
compute was 10.1 MiB above its cap with rows of 30,000 bytes, and 6.5 MiB with rows of 1,000. With 600 queries of 100 KB, it was 23 to 25 MiB above.
Every query returned all of its rows once the gateway resumed.

**Cause.** `Connection::SendOutputLocked` copies a turn's output, about 64 KiB, into the link's batch. A congested link stops only turns that have not
been scheduled. The batch was one string, which doubled under a spin lock, where the allocation guard cannot wait. The samples showed a short peak and then a
level below the cap: the bytes themselves are measured as `runtime`, so the pool gives way and statements wait. Only the copy passed the cap.

**Fix.** The batch is a list of parts of about 128 KiB, and each is freed when the stream has taken it. A short batch no longer goes to a stream that holds
more than 1 MiB, because the stream's buffer doubles too.

| Peak in MiB above the cap | Before | After |
| --- | --- | --- |
| 300 queries of 300 KB | 10.8 | -1.4, the worst of 6 runs |
| 600 queries of 100 KB | 23.3 | -0.8, the worst of 8 |
| 600 lock waiters with a row of 60 KB | 6.7 | -14.8 |
| 3,000 lock waiters with a row of 30 KB | not run | -1.3 |

**Withdrawn attempt.** `Link::SendLocked` forced a charge of twice each payload once the batch exceeded 256 KiB, so that the pool shrank
sooner. In one run each, the two cases with 300 queries stayed 4.4 and 0.5 MiB below the cap, but 600 queries of 100 KB passed it by 20.7 MiB. A forced
charge bounds nothing.

**Options that were not built.**

- Keeping the output in its connection while the link is congested also avoids the doubling. But a held output has a timeout,
  and takes part in handovers.
- A reservation before each turn's rows would bound the output without a measurement. But small statements could then wait for memory that only a paused gateway
  frees, which the progress argument in `src/memory/README.md` does not cover.

**Cost.** One allocation for each part of a batch above 128 KiB. The link's protocol is unchanged. Speed was not measured.

**Test.** `tests/integration/memory/test_paused_gateway_memory.py`.
