# A new chunk of the buffer pool took the compute past its cap

Found by `tests/integration/memory/test_memory_mix.py::test_random_mix[3]`, which passed the cap by 176 KiB in one of six runs of the whole suite.

**How it showed.** A temporary thread in the compute sampled `/proc` and each consumer's charge every 0.5 ms, with five copies of the test on a busy
machine. In the worst runs the resident memory rose by 2,048 KiB between two samples, with no new charge. That is one huge page, and the whole fixed reserve.

**Causes.**

1. A miss that found no free frame charged a chunk, but touched it only when storage answered, milliseconds later. The measurement takes
   `runtime` as resident memory minus charges, so it came out 2 MiB too low, and statements reserved that. The background thread's fault had a shorter
   window of the same kind, and then released its charge before it charged the chunk again.
2. A sort released its reservation while the background thread measured. The memory stayed resident, but the pool's charge succeeded, and the next
   measurement's interval was computed from the lower charges.

**Fix.** Beyond the first 8 MiB, whoever charges a chunk faults it in at once, and keeps one charge throughout. During the fault, the measurement and the
allocation guard count it as resident. For the second cause, the chunk must fit beside the last measurement, which also bounds the interval.

| 50 runs each, at a load average of 20 to 55 on 32 cores | Least distance below the cap | Runs within 1 MiB of it |
| --- | --- | --- |
| Before | -300, -104, 144 KiB | 13 |
| First cause fixed | 512, 612, 952 KiB | 4 |
| Both, and [the link's batch](unsent-output-passes-the-cap.md) | 732, 1,252, 1,260 KiB | 1 |

**Wrong guess.** The link's unsent output was suspected first. It explained the run at 952 KiB, but neither run above the cap.

**What remains.** Other charges also precede their memory. In the run at 732 KiB, it was the second copy of a row of 960 KB. The fixed reserve covered it.

**Cost.** A miss that adds a chunk takes its page fault before the read, on the worker, instead of after it. Speed was not measured.

**Tests.** `BufferPoolGrowthTest` in `src/buffer/buffer_pool_test.cc`, and `src/resizing/memory_monitor_test.cc`.
