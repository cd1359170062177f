# The duration of CI

**Problem.** A run took 32 minutes in a fresh checkout with a warm compiler cache, and 22 with finished builds, on 32 cores. Every new feature adds tests.

**Where the time went.** The Python tests of the release stage add up to 6,200 s (measured at a load average near 100), mostly in waits for timeouts, while 8 workers ran them on an otherwise idle machine.
clang-tidy checks 803 files, and three sanitizer builds follow. Those are bound by CPU, and started only after the last release test.

| Option | Finding | Decision |
| --- | --- | --- |
| Run the release tests beside the compilers | At a load average of 70 to 120, none of 1,848 tests failed for its timing. | Taken. The tests that bound a duration are marked `timing`, and still run alone: 155 s. |
| Start long tests first | The longest took 204 s and 180 s. xdist's default gives one worker a long run of consecutive tests. | Taken, with `--dist loadgroup`. Tests that share a module's fixture form a group. |
| 14 workers | The disk was saturated, with 15 to 17% of the CPU time in I/O waits. The clusters took 38 GB, since each worker's shared cluster grows to 1 to 4 GB. | 10 workers. The ten fault schedules run two at a time. |
| Cache clang-tidy's passes | Finding every file's includes takes 25 s of CPU time. | Taken. The key has the contents of every included file, so a changed header is checked through all of its users. |
| Lint only the files that a commit changed | It misses what a changed header causes elsewhere. | Rejected. |
| Cache the earlier releases' programs | Each build takes about 30 minutes of CPU time, and there are two now. | Taken, by commit. |
| Flags for the timeouts of 30 and 60 s | One test of each default has to stay, and those already overlap with the others. | Not built. |

**What failed.** With other test runs on the machine, the 59 blocks of ports ran out. CI alone could come near that, so there are 119 now.

## Cached passes, tmpfs and evidence

**Problem.** Intermittent failures deleted their own logs, and any fix, also to a test or a page, cost a whole run of 20 minutes.

| Option | Finding | Decision |
| --- | --- | --- |
| Keep the logs of a failed test's clusters | They explained two of the first seven failures within minutes: a compute that restarted 9 ms before the last storage node was killed, and one that refused a newer redo version. | Taken. |
| Cache passes by a digest of the inputs | 86 tests took 19 s, and 1 s when cached. A test that has failed is never skipped with the same inputs, so a rerun cannot hide it. | Taken. `timing` tests always run, because no digest covers the machine's speed. |
| Trace the files that each test opens | It misses what child processes read. | Rejected. A module that can name the repository's root depends on the whole tree. |
| Clusters on tmpfs, with 16 workers instead of 10, and one member of etcd | 3,066 tests took 716 s at a load average of 190, beside the compilers. No test failed for tmpfs or the single member. Neither change was timed by itself. | Taken. |
| Keep compilers, linters and fuzzers off a quarter of the CPUs | `nice` has no effect on a node, which has its own session and therefore its own scheduling group. The reverse cost showed in a cold run: the three sanitizer builds reached a third of their files in 12 minutes, and 8 CPUs were idle once the Python tests had ended. | Taken, since a warm run has little to compile. |
| Flags for long timeouts, and waits for the controller's rounds | | Not built. |
