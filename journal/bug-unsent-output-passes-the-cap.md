# Output for a paused gateway passes the memory cap (open)

**How it shows.** 300 queries at 1 unit begin, the gateway is stopped for 3 s, and each query then produces 300 KB. Read from `/proc`, the
compute was 10.1 MiB above its cap with rows of 30,000 bytes, and 6.5 MiB with rows of 1,000. It was below the cap again once the gateway
resumed, and every query returned all of its rows.

**Cause**, from reading the code. `Connection::SendOutputLocked` copies a turn's output, about 64 KiB, into `Link::batch_`, which no reservation covers.
A congested link stops only turns that have not been scheduled. Each that has begun still appends its output, and the string doubles under
a spin lock, where the allocation guard cannot wait.

**Withdrawn attempt.** `Link::SendLocked` forced a charge of twice each payload once the batch exceeded 256 KiB, so that the pool shrank
sooner. In one run each, the two cases above stayed 4.4 and 0.5 MiB below the cap, but 600 queries of 100 KB passed it by 20.7 MiB. A forced
charge bounds nothing.

`test_random_mix[3]` once passed its cap by 176 KiB without a pause. Whether the batch caused that is unknown: six runs stayed 1.1 to 1.9 MiB
below the cap, and six with the attempt 1.4 to 2.0 MiB.

**Options that were not built.**

- Keeping the output in its connection while the link is congested avoids the doubling, but not the bytes. A held output also has a timeout,
  and takes part in handovers.
- A reservation before each turn's rows would bound it. But small statements could then wait for memory that only a paused gateway
  frees, which the progress argument in `src/memory/README.md` does not cover.

**Test.** `tests/known_issues/test_paused_gateway_memory.py`, expected to fail.
