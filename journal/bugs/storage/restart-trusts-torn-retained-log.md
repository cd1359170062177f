# After a power loss, nodes unlinked retained log or trusted a torn chunk

**Found by** the independent test of disks, with a power loss during a checkpoint and an outage of the archive. The archive got a gap, although the nodes had held that log.

**Cause.** The repeated checkpoint took the previous process's files as they were.

- It skipped the log that their headers covered, although no sync had confirmed it. The first read of a torn chunk dropped that file and all older ones.
- After a last file without a valid chunk, it started a second entry of the same name. The empty entry expired first, and unlinked the live file.

Only the log of sliced volumes was written again.

**Fix.** Both kinds of log take one path. The first append of a boot, or after a failure, removes the files from its LSN on and starts a new one, exclusively.

The same assumption was in two other places:

- A start only synced the journal's last batch. Without direct I/O, a batch whose sync had failed stays readable, and a second sync succeeds without writing it. It is now written again.
- New directories were not synced in their parents, in a local cluster, an agent and above a storage node's directory. `Disk::CreateDirectories` is now durable, and these programs sync their directory's ancestors at their start.
  The archive syncs a directory's parent at each process's first write there, since its creator may have been killed before that.

**Rejected.** Verifying the old chunks instead of writing them again. A read proves nothing about durability.

**Cost.** A node that restarts while it replays the log that it spooled during a page copy loses the rest of that spool, and fetches it or the pages since from its peers.
A start writes one more batch, and saving a compute's configuration takes one more `fsync`.

**Tests.** `FileLifetimeTest.RetainedLogIsCompleteAfterAPowerLossInACheckpoint` and `ABatchThatStaysInThePageCacheAfterAFailedSyncIsWrittenAgain`, and `test_every_directory_of_a_new_cluster_is_synced_in_its_parent`.
