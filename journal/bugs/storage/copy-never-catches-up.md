# A copy under load fetched its pages again and again

**Found by** two of 100,000 simulated runs, which missed their limit on progress.

| Cause | Fix | Test |
| --- | --- | --- |
| During the replay of its spool, a node released the part that it had replayed. Its next checkpoint retained log from before that point. That log did not touch the spool, and so replaced it. | The spool is pinned from the last checkpoint. | `CatchUpTest.AZoneCopiesItsPagesOnceIfLittleLogIsRetained` |
| Another volume's copy had lost its writer, and its tail filled the redo memory for good. | Such a tail [stops at the volume's share](concurrent-loads-lose-quorum.md). Under memory pressure the copy asks its peers for the commit point, and checkpoints. | `NodeLimitsTest.TheTailOfACopyWithoutAWriterLeavesMemory` |

The first guess was that the replay was slower than the limit on the writer's rate. Lowering that limit would have hidden the lost spool.

**Cost.** The spool keeps one checkpoint's worth of log longer.

## A third kind of miss, which is open

A rare run acknowledges no commit in the 10 s after its last fault, although its log commits throughout. In the one that was traced, the table had never been loaded. Each transaction
therefore began with a load of about 700 KB, which took over a second at the simulated rate limits. All of them then ended by a deadlock, a timeout, a duplicate key or the client's own
rollback, so no client asked for a commit. The limit and the workload are unchanged.
