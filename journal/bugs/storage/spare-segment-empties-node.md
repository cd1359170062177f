# One unreadable block of a spare journal segment emptied the node

**Found by** a review of [an earlier fix](journal-read-error-drops-batches.md).

**Cause.** The next batch could start any spare segment at any time, so recovery had to assume that an unreadable first block hid one.

**Fix.** A batch's header says whether the next one follows in the same segment, in a field that earlier releases write as zero and ignore. It says so while a prewritten segment has room for a batch half as large again.
If the next one still does not fit, an empty batch ends the segment first. An idle journal starts its next segment at once. So the spares count only after a crash between two segments, when they can really hide a batch,
and in a journal that has no prewritten segment yet.

**Rejected.** Starting each segment with an empty batch, which costs a second write at every switch. Naming the next segment in advance leaves that one in doubt all the time.

**Cost.** One more write when a batch outgrows the rest of its segment unexpectedly.

**Tests.** `CopyIntegrityTest.AnUnreadableFirstBlockOfASpareSegmentIsNoDamage`, and `AnUnreadableFirstBatchOfTheLastSegmentIsDamage` for the other direction.
