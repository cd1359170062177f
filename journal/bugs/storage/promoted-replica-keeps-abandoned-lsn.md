# A replica that was promoted after `db recover` could not read pages

**Found by** the independent test of open leads.

**Symptom.** Queries waited for 10 s and failed with 58000, until the compute was restarted.

**Cause.** Evicting a page records its LSN, below which no later read may go. Clearing the cache thus recorded LSNs that the recovery had abandoned, and after the promotion the compute asked for pages beyond the log's end.

**Fix.** Clearing the cache resets those LSNs. A writer never reads below its opening LSN, so nothing depends on them. The cost is one pass over 16,384 entries.

**Test.** `ReplicaTest.APromotionAfterAbandonedLogReadsEveryPage`.
