# A page copy filled a disk that could hold its result, and a repair had no bound on its memory

**Found by** the independent test of storage. A returning copy of 205 MiB never caught up with 130 MiB free, a rebuild of 385 MiB did not fit 443 MiB, and a repair on a nearly full disk took 310 MiB
on a node whose bound is 114 MiB.

**Cause.** A page copy held the store's writer role throughout and published only at its end, so no replaced file was freed. One `ENOSPC` aborted it, and the next attempt began at page 0, beside the pages that it had kept.
Folds wait for about 4,000 bytes of redo for each page, so even finished partitions kept much of both versions. A repair only slept briefly at the memory limit, and went on while checkpoints failed.

**Fix.**

- A page copy runs in steps of at most an eighth of the free space, publishes each, and repeats one that the disk refuses.
- When space is low, it first runs the merges that free space, one at a time and at an eighth of the usual threshold, and publishes their results. Merges of tiers wait, because they need room and free none.
- `PageCopyProgress` keeps the LSN of each published range. The next attempt asks for the pages that changed since. A checkpoint with redo clears it, because an image from old redo would hide a newer one.
- A repair waits while its pages take a quarter of the redo memory. If their checkpoint finds the disk full, it releases the reserve and reclaims space in the same way.
  With little space it also goes through the lost pages in order: scattered repairs completed no partition, so no fold succeeded, and the disk stayed full. Always doing so made the repair after a passing read fault too slow.

Publishing made another gap reachable: a copy without any log was never checked for abandoned commits, although it can have pages. It now is.

**Rejected.** Storing the stripes in order, so that a rebuild writes base files at once. Sixteen stripes would take 64 MiB for each volume, and a returning copy would not gain.

**Not done.** A slice's fetch reclaims space in the same way, but starts again after a failure. A damaged run is freed only once all of its damaged entries are replaced, so its repair can wait for that much space.

**Cost.** The fetches pause for each publication, and while space is low for the folds.

**Tests.** `PageCopyTest`, `SlicesTest.ACopyWhosePagesHaveAllChangedCatchesUpWithLittleFreeSpace`, and `CopyIntegrityTest.AnEmptyCopyWithPagesOfAnAbandonedHistoryIsRebuilt`.

## Three gaps of that fix

| Found by | Cause | Fix |
| --- | --- | --- |
| The independent test of this fix | With damage in many run files, folds failed until a checkpoint had stored the repaired pages, and the page copy held off checkpoints. | The page copy stores them itself. |
| The independent test of the core, with 10 databases or 64 slices | Only the store that was fetching reclaimed space, and only before a step. So each finished copy kept both versions of its pages. | Every store remembers that it has replaced pages, also after a start, and folds them when space is low. |
| A review of the manual | The progress was only in memory. | It is in the volume's record. After a start it also counts as committed log for a forced opening, and as the LSN that a repair must reach. |

Folding the finished copies was not enough: in the simulator, 32 page copies that ran at once took the room that any fold needed. While space is low they now store their replies in turn, and fold after each.

**Cost.** While space is low, a node stores one reply of pages at a time.

**Tests.** `PageCopyTest.ACopyWithDamagedFilesCatchesUpWithLittleFreeSpace`, `PageCopyTest.APageCopyResumesAfterARestart`, and `ManySmallCopiesCatchUpWithLittleFreeSpace` of `NodeLimitsTest` and `SlicesTest`.
