# The simulator waited for a commit that no client asked for

**Found by** a campaign of the simulator: seed 8058 on e532c37 failed "the current writer commits".

**Cause.** The test was wrong. No transaction had committed before the faults ended, so each client began with the initial load, which took 1 to 2 s on that seed's storage. Six
loads finished within the limit of 10 s, one after the other, and the log committed 5.6 MB. Each client then abandoned its load in the random statements that follow it.

**Fix.** Once the driver waits for a commit, a client commits an initial load as soon as it has finished. The check, its limit and the faults are the same, and a seed that has
committed anything before its faults end runs as before.

That fix was slightly less strict than the original, because no load after the faults was followed by random statements. Now the first one is, and only later ones commit at once.

**Rejected.** Restarting the limit whenever the log advances would accept a writer that never acknowledges a transaction.

**Test.** Seed 8058 on e532c37 fails, and passes with this change applied there. Seeds shift with every commit, so it cannot be kept as a test.
