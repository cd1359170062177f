# One wrong read made a node discard intact data

**Found by** a review of the code, for the page map. The simulator then got reads that return flipped bits or zeros while the disk is intact, and showed all three cases.

| One wrong read of | Effect, if it happened on several nodes |
| --- | --- |
| A leaf or directory of the page map | The node replaced its only pointer to the block with "lost". On all six, its pages were gone. |
| The journal, at a start | The final batch counted as torn, which lost acknowledged commits. An earlier one made every copy empty. With zeros for all, the node removed its page files. |
| The retained log, also a failed read | The node dropped the file and all older ones. The archiver then asked each peer in turn, and the archive got a gap. |

**Cause.** The fixes for [read errors](read-error-loses-map-blocks.md) assumed that a wrong checksum describes the disk.

**Fix.**

- For the page map, a wrong checksum is a read error. The header, which shows that the device works, is compared byte for byte.
- The journal and the retained log read an invalid batch or chunk again. It counts as invalid after 23 equal results, each beside a correct read of known bytes: a segment's first
  block, or the identity file. Until then a start retries or exits, and a read of retained log waits.
- Damage to the journal, and a journal without any batch, need three equal replays. The latter is refused beside page files.
- An archive object is read up to three times, and a failed read of a name history no longer leads to its overwrite.

The bitmap of free slots, page images, deltas and the identity file were checked too. A wrong read of those only causes a rebuild, a repair or an exit.

**Rejected.** Two equal reads are no proof: a device that returns zeros agrees with itself.

**Limit.** A device that returns the same wrong bytes for one block, again and again, while it reads others correctly, cannot be told from damage.

**Cost.** A start makes 48 more small reads for each segment, and for each damaged run of batches. A damaged map block is repaired one checkpoint later.
The independent test of this fix timed starts with about 30 MB of log: 2.7 s instead of 0.2 s with 0.2% of the blocks damaged, 6.3 s instead of 0.3 s with 20%, and up to 20 s on an overloaded machine.

**Tests.** `DiskOutageTest.MisreadsOfThePageMapLoseNoPage`, `MisreadsOfTheJournalLoseNoCommit` and `AFaultOfTheDeviceDropsNoRetainedLog`.
