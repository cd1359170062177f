# The log that one volume kept for the archive took the space of another's pages

**Found by** the independent test of storage repairs. While the archive was unavailable, an empty node of 260 MiB rebuilt a database with 170 MiB of unarchived log. A second one, with 100 MiB of pages, stayed `rebuilding`.

**Cause.** A copy fetches [that log](../backups/rebuilt-copies-lack-held-log.md) if its own pages fit too, and a page copy removed only its own volume's log. The node's search for space spared every unarchived file,
so only the age limit ended the wait. A checkpoint, a slice or the journal waited for a neighbor's log in the same way.

**Fix.** The node has one rule for every refused write. It removes log that the archive has. If that frees less than the reserve's size, and the disk is below the limit for held log, the volume with the largest log gives up all of it.
Each further refusal takes one more volume. Low space alone no longer removes unarchived log, so a copy keeps it whenever the pages fit.

**Rejected.** Counting the other volumes' pages before the fetch: an empty node learns of a volume only when its writer attaches. Removing one file of the largest log at a time: a log without its oldest file is useless
to the archive, so that would end the holds of several volumes for the space of one.

**What failed.** The independent test of this fix filled all six disks for 4 s during an outage of the archive. The rule then removed an idle database's 1.2 MiB too, which made no room and left a gap in its archive.
It now stops once all removable logs together are smaller than one file, 16 MiB. Above that, it [still left a gap](full-disks-remove-unarchived-log.md).

**Cost.** On the reproduction's disk, the page copy first runs until the disk is full. Both copies were current after 18 s, in one run on a loaded machine.

**Tests.** `ArchiverTest.HeldLogIsRemovedOnlyIfThePagesOfAnotherVolumeNeedItsSpace` and `AFullDiskKeepsHeldLogThatIsTooSmallToMakeRoom`.
`SlicesTest.ARefusedWriteOfASliceRemovesTheRetainedLogOfAnotherVolume` covers a slice.
