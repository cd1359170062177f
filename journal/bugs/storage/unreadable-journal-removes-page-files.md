# A node that could not read its journal removed its page files

**Found by** the independent test of the core, with a device that failed during the start of all six nodes.

**Cause.** The journal looked new, so every page file was an orphan. Counting [unreadable batches as damage](journal-read-error-drops-batches.md) did not help, and
would have marked every copy as empty for good.

**Fix.** A start replays the journal up to three times, a second apart. Only the same few blocks, at most 16, count as damage. With more, the node exits and changes
nothing. It also refuses page files without any journal segment, so a seeding first writes a batch.

**Cost.** A start with a bad sector takes two more replays.

**Tests.** `DiskOutageTest.AStartWithAnUnreadableJournalChangesNothing` and `AStartWithoutTheJournalOrThePagesLosesNothing`.
