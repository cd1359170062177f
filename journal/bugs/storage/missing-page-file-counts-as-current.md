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

## An opening never saw the files return

**Found by** the independent test of that second fix. A compute that started while all six files were missing stayed `starting` after the nodes had restarted with them.

**Cause.** All six empty copies promised the epoch. With no log to choose, no read round began, and the opener asked again only nodes that had not promised. So it never noticed the
closed connections.

**Fix.** It inspects every node whose last reply is older than `node_timeout`, promised or not.

**Cost.** One more request to each node in every `node_timeout` of a waiting opening.

**Test.** `DiskOutageTest.AStartWithoutTheJournalOrThePagesLosesNothing` now requires the waiting writer to open. It used to check only a new one.
