# A checkpoint on a full disk removed its volume's unarchived log

**Found by** the independent test of the core. While the archive was full, all six storage disks were full for 30 s. A database with 4 MiB of unarchived log and recent commits then had a gap, and no node had logged a warning.

**Cause.** When the disk refused an append to the retained log, the volume removed all of that log, archived or not. An idle volume checkpoints 15 to 30 s after its last commit, on all six nodes. A node without room for holds also let unarchived log expire.

**Fix.** The removal is also what lets a bulk load go on when its own unarchived log has filled every disk. So the disk budget [guarantees a bounded share](../../storage-shards.md#the-disk-budget) to the smallest unarchived logs, and only larger ones give way.

**Tests.** `ArchiverTest.FullDisksKeepUnarchivedLog` and `ArchiverTest.ASmallUnarchivedLogDoesNotExpireOnNearlyFullDisks`.
