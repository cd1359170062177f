# Copies of an abandoned history were admitted again

**Found by** the independent test of storage. After a `db recover --accept-data-loss` that lost a commit, the two nodes that held it returned. The next compute
admitted them, and a query undid part of a later acknowledged update.

**Cause.** A node took its own commit point for a prefix of every later writer's log. It noticed the conflict only while that point was above the current
writer's start.

**Fix.** At each Attach, a node compares the epoch at its commit point with the writer's history, deletes a copy that has diverged, and is rebuilt. It waits with
that while a repeated opening could still choose its log. Histories are pruned, so each marker repeats the forced openings and the position at which each began.
Pages, spooled log and a known commit point can be ahead of a copy's log, so those are compared with the forced openings too. A diverged copy serves no peer and no clone.

**Failed attempt.** A copy that had missed a forced opening, and that the pruned history no longer covered, first counted as diverged. In 5 of 3,000 simulated
runs that deleted an intact survivor of a rebuild. The test is now exact.

**Cost.** New fields at the end of markers, volume records, `AttachRequest` and `SeedOrigin`, which older releases skip.

**Tests.** `CopyIntegrityTest.ACopyOfAnAbandonedHistoryIsRebuilt` and `ARecoveryThatLosesNothingRebuildsNoCopy`.
