# A host's failure lost usage, and a failover was billed twice

**Found by** the review of the documents against the promises.

**Symptoms.** Up to 60 s of usage vanished with a host. A host that was cut off or paused went on billing a database that had failed over.

**Causes.** Totals were saved and sent only at each report. The old host could not know when its compute had been replaced.

**Fix.** The agent saves its totals every second, and sends the controller each change of a rate, which that keeps in memory. When a host falls silent, the controller records
the totals as of its last message; the ledger keeps the maximum, so a later report is harmless. The reply names each generation that has ended, and when. The agent takes back
what it has counted since, before it reports any total.

Not billing while a compute lacks its quorum was rejected: an idle or paused one does not notice.

The test of this fix found that a second change of the generation moved the end, so the record keeps its last 16 generations.

**Cost.** One small call and one synced file write a second on each host with a database; the save's interval grows by a second for each 200 databases.
Not measured.

**Tests.** `test_usage_failures.py` and `TakesBackTheUsageAfterAFailoverThatItLearnsOfLate`.
