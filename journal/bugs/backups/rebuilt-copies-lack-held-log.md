# Replacing every storage node during one outage of the archive left a gap

**Found by** the independent test of the fix that keeps unarchived log on every copy.

**Cause.** A copy that is rebuilt from pages starts its log at the peers' commit point. Each replacement was one holder of the unarchived log less.

**Fix.** A peer's reply says from which LSN it keeps log for the archive. A copy that is about to skip log first writes that part to its own retained log, which the spool and the checkpoints then continue.
It does so before the pages, so `current` implies that it holds the log, and a series of replacements cannot outrun it. It stops early when the archive catches up, or its disk has no room for holds.

**Rejected.** Fetching the log after the rebuild: the retained log is one contiguous range that grows only at its end, and nothing would tell an operator when the next node may go.
Using the node's own list of holds: a newcomer can start before the controller's next round.

**What failed.** The independent test of this fix rebuilt a copy on a small disk: the log took 80% of it, and the pages never fit. The copy now fetches the log only if both fit. That did not cover [the pages of other volumes](../storage/held-log-blocks-neighbor.md).

**Cost.** A rebuild takes longer by the unarchived log, at `--repair-mib-per-second`; not measured. One optional field in `FetchLogReply`; a peer of 0.2.0 sends none, and nothing is fetched from it.

**Tests.** `test_unarchived_log_survives_the_replacement_of_every_copy` and `ArchiverTest.ARebuiltCopyFetchesTheHeldLogOnlyIfItsPagesFitToo`.
