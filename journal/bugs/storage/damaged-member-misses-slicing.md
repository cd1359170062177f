# A log member with a damaged page never caught up after slicing

**Found by** the simulator: "node A catches up under load" failed in seed 3000852 of `random_on_slices`.

**Cause.** The member's checkpoints failed for the damaged page, so its redo memory was full, and it waited for room to fetch log. Meanwhile its peers deleted their whole pages, so none could repair it.
It should have skipped to the released log, but it asked the peers for that only before the wait.

**Fix.** A copy that has damaged pages or a full disk ends that wait after 2 s, and asks its peers again.

**Rejected.** Repairing the page from a slice, which may already have the commits of a writer that this member has not heard of.

**Cost.** One small request to each peer every few seconds, in that state.

**Test.** The scenario `damage_whole_pages_while_slicing`, which failed in 4 of 4 seeds before.
