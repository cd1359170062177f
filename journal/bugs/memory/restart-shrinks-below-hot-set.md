# A restarted compute shrank below a large hot set

Found by the measurements on separate machines, with units of 512 MiB.

**Cause.** The estimator counts a page's first access as a miss at every size, and a new process has seen none. If the hot set takes longer than the hold to be read twice, the estimate stays near zero while the prewarmed pool hits every time.
The rule that stops a shrink did not help, because the new misses were predicted.

**Fix.** Until its first shrink, a compute counts its inherited size as demand while the hot page list is loading, and while the pool hits far more often than the curve predicts.

**Cost.** After a restart under load, the first shrink can come later. It was not measured with a hot set of many GiB; the test scales the hold down instead.

**Test.** `ResizerTest.RestartKeepsHotSetWhoseReuseIsSlowerThanTheHold`.
