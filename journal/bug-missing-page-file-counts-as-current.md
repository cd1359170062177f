# A copy without its page file was `current`

**Found by** the independent test of the core. Three such copies were admitted, and the loss of the other three then lost the database.

**Cause.** The file is opened, and created, at its first use. Nothing compared it with the root.

**Fix.** A start compares each file's size with its root. A copy whose file is missing or too short counts as empty, and the first writer that attaches has it rebuilt.
Until then nothing is stored, because a directory that is not mounted yet looks the same, on every node.

**Cost.** A start opens each page file once more.

**Tests.** `DiskOutageTest.ACopyWithoutItsPageFileIsRebuiltBeforeItCounts` and `AStartWithoutTheJournalOrThePagesLosesNothing`.
