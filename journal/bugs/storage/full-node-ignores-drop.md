# A node that one table had filled stayed full after `DROP TABLE`

**Found by** the independent test of storage, with two smaller disks.

**Cause.** Slots are freed only when a whole checkpoint or page copy has succeeded. Both need new slots, and the drop lies in log that the node has no room to reach. Its failing
page copies also kept the peers from becoming idle.

**Fix.** A copy whose disk is full waits until a peer's copy is the smaller one. It then stores only the pages that the peer has freed, which take no slot, and publishes them ahead of its
checkpoint. The page map and the journal get the space for that from a reserve file. No page copy starts while the disk stays full.

**Rejected.** Deleting the copy and rebuilding it is simpler, but gives up a copy of acknowledged commits. Punching the freed pages' slots first needs no reserve, but damages the durable root.

**Cost.** 16 MiB on each node that has a volume above 32 MiB.

**Test.** `NodeLimitsTest.ANodeThatOneTableHasFilledRecoversAfterItsDrop`.

## With several volumes

**Found by** the simulator, with four volumes.

| Cause | Fix |
| --- | --- |
| The other volumes' checkpoints, merges and page copies took the released reserve. | The reserve is lent to one volume until its folds have made room. Meanwhile the others' run files are refused, no segment is prewritten, and nothing is copied forward. What is left of a loan is taken back. |
| So did their records in the journal's queue. | A full journal takes no further frames, nor does one without a spare segment during a loan. A volume with unflushed frames waits while the queue holds half of the reserve. |
| A checkpoint that waited for a full journal never failed, so nothing looked for freed pages. | A full journal starts that search too, and the loan precedes the store's mutex. |
| The copy then replayed the dropped table's log, and filled the disk again. | After it has stored freed pages ahead of its log, it copies pages. |
| Half of the disk was retained log, which a volume dropped only when its own append failed. | A full node removes all that is neither required nor unarchived. |

The independent test of that fix killed a node during a loan, and it restarted without its reserve. A loan now only empties the file, and a start takes it back. The file's name is synced, which it never was.
That left [further causes](restart-in-loan-keeps-node-full.md).

The freed pages are now also requested as of the copy's own last commit at least, because an image hides the redo that the copy has stored.
`AFullNodeTakesNoFreedPagesFromAPeerThatIsBehindIt` checks that rule. A wrong page would also need a checkpoint that stores redo beyond its own LSN, which that test does not arrange.

**Failed attempts.** Only keeping the other checkpoints and catch-ups back did not help. The last two causes each showed only once the others were fixed. A journal that writes only the borrower's records was rejected:
the borrower's checkpoint can wait for a slot that another holds, which waits for the journal.

**Cost.** During a loan, the other volumes on that node do not checkpoint.

**Test.** `FullNodeDropTest.ADropFreesAFullNodeAlthoughOtherVolumesWaitForSpace`. It also passed once with 400 seeds. `ADropFreesAFullNodeThatRestartsWhileItsReserveIsLent` covers the restart.
