# A standby's cleared cache kept stale pages

**Found by** the independent test of replicas.

**Symptom.** After a standby had missed log and cleared its cache, 6 to 83 rows lacked an acknowledged `UPDATE` on it. Its promotion made those pages the database's.

**Cause.** `CacheMirror::Clear` walked the frames by index. A read on another thread took memory from the pool meanwhile, and the shrinker moved pages into frames that the walk had passed.

**Fix.** It walks the page table, in which a move changes no page's bucket, and then checks that no frame holds a page.
The other walks by index (`ListCachedPages`, `EvictUnlistedPages`) may miss a page without harm. One count in `FinishSweep` could wrap when a read added a page, and is now clamped.

**Rejected.** Taking the pool's resize mutex. `Clear` must not park, and a shrink that holds the mutex can be parked on the same thread.
Draining the reads is not needed: their snapshots are revoked before the log can diverge, and otherwise a cleared cache is to them like a long pause.

**Cost.** One pass over the buckets for each clearing. Not measured.

**Tests.** `CacheMirrorTest.ClearEvictsThePagesThatAShrinkMovesMeanwhile` failed on the old code in round 0, 2 and 0 of three runs. It needs real threads: the simulator's
`ReplicaTest.ReadsAndShrinksBesideClearedCachesLeaveNoStalePage` covers the same parts, but cannot interrupt a function that never parks.
