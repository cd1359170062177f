# One compute in twenty had 2 MiB less for its statements

Found by repeating the tests of memory: `test_hundreds_of_procedures_that_fit_alone_finish_together` got 40P01 in 1 of 4 runs, and a copy of it in 1 of 12.

**Cause.** The failed run had 5,122 KiB of `runtime` memory where others have about 3,100. jemalloc creates 2 MiB of its radix tree for each GiB of addresses that the heap enters, and reports them as resident although it hardly touches them.
The monitor charged that as slack. Every compute entered one new GiB, below the buffer pool's addresses. Whether a heap of 50 MB entered a second depended on the random layout of the process.
[Moving the stacks](small-values-and-stacks-deadlock.md) had removed only the largest instance.

| One statement of 12 MB at 1 unit, on new computes | `runtime` |
| --- | --- |
| Before | 2,619 to 2,716 KiB in 76 of 80, and 4,667 to 4,688 KiB in 4 |
| With the tree created in advance | 512 to 767 KiB in 240 of 240 |

**Fix.** Before its first measurement, the monitor allocates and unmaps 512 MiB of addresses, so the tree for the heap's next addresses is part of the initial slack.
The 2 MiB that every compute had been charged stay, as an explicit margin: every measurement of the cap so far was made with them.

**Wrong first.** The test's statement seemed too large for a safe margin. A smaller one would have hidden that capacity was random, for every test near the limit and for users.

**Rejected.** Leaving all metadata out of the slack. Extents' metadata is resident and grows with the heap, and jemalloc 5.3.0 has no separate figure for the tree.

**Cost.** A few pages for each compute. A replica that is promoted now has that margin too. In the independent test of this fix, statements within about 4 MB of the limit at one unit got 53200 beside others after 9 of 9 promotions, and none before; the margin is the likely cause. A heap beyond those addresses is still charged 2 MiB for each GiB.

**Test.** `MemoryMonitorTest.HeapThatEntersAnotherGibOfAddressesIsNotChargedForIt`.
