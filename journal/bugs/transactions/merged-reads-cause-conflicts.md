# Merged read ranges caused needless 40001

Found by the review of the manual against its promises.

- **Symptom.** After 2,000 lookups of even keys, a change of the odd ones kept the snapshot from advancing.
- **Cause.** The read set has 16 KiB, and merges neighbors to fit.
- **Fix.** The reads that it merges go to a log of their own. Only if a merged range has changed, that log decides.
- **Rejected.** A larger read set: serializable commits compare it with each write while others wait. Spilling the log to a temporary tree, which would turn a reader into a writer.
- **Failed.** Each transaction first owned its log, so an idle one delayed a shrink, as the independent test of the fix found. A pool now owns the logs, and drops those beyond its share.
- **Cost.** About 20 bytes for each such read. All transactions share 1/32 of the memory cap. One that finds none left drops its log, and can get the needless 40001 as before.
- **Test.** `test_many_lookups_conflict_only_with_their_rows`.
