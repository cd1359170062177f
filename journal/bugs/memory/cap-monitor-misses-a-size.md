# The cap monitor reported an excess that did not exist

Found by `test_20000_sessions`, which reported up to 3 MiB above the cap of 3 units in about half of its runs, and by `test_random_mix`, with 0.5 MiB in 1 of 12.

**Wrong guesses.** A copy of all locks in `pg_locks`, and an allocation that the accountant did not see.

**Measurement.** `perf record -e page-faults` with call stacks showed under 1 MiB of faults during the jump of 6 MiB. They were in the prewarmer and in new chunks of the
buffer pool, which both follow a growth. `tusker_resize_history` confirmed it: in each of the 4 reports of 25 shrinks, the size went from 3 to 4 units and then to 2 within
0.1 to 0.2 s. The memory was at most 84 MB, under the cap of 4 units, 96 MiB.

**Cause.** The test was wrong. `CapMonitor` learned the cap only by polling `tusker_status`. Its own query waited at the transaction gate, which asked for the growth, and
was answered only after the next shrink. So it never saw the size that `tusker db status` showed meanwhile.

**Fix.** The monitor compares each sample with the size that the resize history gives for the sample's time. That is stricter than before, when the largest of at least three
polled caps applied. It still polls, and checks the reported cap against the size. The two tests no longer expect an excess.

The unchanged compute then passed 25 such shrinks, and `test_random_mix` with seeds 1 to 40. The mix's single report was not reproduced, so the same cause is only likely there.
