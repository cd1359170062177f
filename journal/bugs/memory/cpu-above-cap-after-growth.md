# CPU passed 110% just after a growth

**Found by** the history checker. The promise had been given an exception for it.

**Cause.** A growth adds 0.1 s of the new cores to the token bucket. From 1 to 8 units, that is over 10% of a window that lies mostly before the growth.

**Fix.** The limiter also sums the last 5 s, and pauses at 109%. The exception is gone.

**Attempts that failed.** A smaller addition makes the bucket look drained, which causes further growth.

**Cost.** A busy database may pause briefly just after a large growth. Not measured.

**Test.** `TokenBucketTest.EveryWindowAcrossAGrowthStaysWithinTenPercent`.
