# A copy under load fetched its pages again and again

**Found by** two of 100,000 simulated runs, which missed their limit on progress.

| Cause | Fix | Test |
| --- | --- | --- |
| During the replay of its spool, a node released the part that it had replayed. Its next checkpoint retained log from before that point. That log did not touch the spool, and so replaced it. | The spool is pinned from the last checkpoint. | `CatchUpTest.AZoneCopiesItsPagesOnceIfLittleLogIsRetained` |
| Another volume's copy had lost its writer, and its tail filled the redo memory for good. | Such a tail [stops at the volume's share](bug-concurrent-loads-lose-quorum.md). Under memory pressure the copy asks its peers for the commit point, and checkpoints. | `NodeLimitsTest.TheTailOfACopyWithoutAWriterLeavesMemory` |

The first guess was that the replay was slower than the limit on the writer's rate. Lowering that limit would have hidden the lost spool.

**Cost.** The spool keeps one checkpoint's worth of log longer.
