# A copy without its page file was `current`

**Found by** the independent test of the core. Three such copies were admitted, and the loss of the other three then lost the database.

**Cause.** The file is opened, and created, at its first use. Nothing compared it with the root.

**Fix.** A start compares each file's size with its root. A copy whose file is missing or too short counts as empty, and the first writer that attaches has it rebuilt.
Until then nothing is stored, because a directory that is not mounted yet looks the same, on every node.

**Cost.** A start opens each page file once more.

**Tests.** `DiskOutageTest.ACopyWithoutItsPageFileIsRebuiltBeforeItCounts` and `AStartWithoutTheJournalOrThePagesLosesNothing`.

## A running writer deleted all six copies

**Found by** the independent test of the storage fixes: six nodes restarted with an empty `pages/` while the compute stayed up, and the database was lost.

**Cause.** The first fix deleted the copy at any Attach. Only an opening counts the copies first; a running writer attaches to each node that returns.

**Fix.** The node inspects its peers first. It deletes the copy only if three peers are not empty (or an opening has counted them), and one holds the writer's committed log. Otherwise it refuses the Attach and changes nothing.

**Cost.** With four or more page files missing, a running writer no longer rebuilds them. The volume waits for the files, or for `db recover`.

**Test.** `DiskOutageTest.ARunningWriterDeletesNoCopyWhileAllPageFilesAreMissing`.
