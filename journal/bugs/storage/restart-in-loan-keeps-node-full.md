# A full node that restarted while it freed a dropped table stayed full

**Found by** the simulator, after the fix for [a full node that ignored a drop](full-node-ignores-drop.md): 12 of 400 seeds of `ADropFreesAFullNodeThatRestartsWhileItsReserveIsLent`.
Samples of the disk's use by directory, every 5 ms, separated the causes.

| Cause | Fix |
| --- | --- |
| Only a volume's own append or failed checkpoint started its search for freed pages. A journal that filled later, or a neighbor's refused write, did not. | The node starts it for every large volume, for as long as writes are refused. |
| The search needs the writer's history, and the attachment waited for the full journal. A new writer had the same effect without any restart. | The loan comes first, which lets the journal write, and then waits for the attachment. |
| A volume borrowed for its folds once, and only if its files far exceeded its pages at the start. | It borrows whenever its store has more than the reserve's size to reclaim. |
| Each loan paid for the journal's queue, only the remainder was taken back, and the queue filled again. | A loan ends by taking the whole reserve. Until the disk allows that, it counts as full unless the journal has a spare segment. |
| The borrower's own checkpoint or page copy could spend the loan. | Nobody writes pages until the borrower has the store's writer role. |
| A repeated attempt stored the same blank pages again. Their folds came first and freed nothing, and each publication took journal space. | Stored blanks are skipped. While space is low, the fold that frees most comes first. |
| During page copies, the node copied the same pending log forward without end, while a checkpoint that waited for a page copy kept the journal from being released. It grew to 24 times its size. | Such a volume is copied forward too, and its log raises the journal's limit. |
| After a restart or a refused page copy, the copy replayed the dropped table's log. | A copy with pages ahead of its log copies pages, until one attempt ends for another reason than space. |

**Failed attempts.** An earlier attempt checked for the excess of run files at any time, and failed in 7 of 200 seeds, probably because each needless loan used up reserve. The fixes of the first, third, fourth and fifth rows left 1 of 300 seeds, and
with the journal's fix 9 of 900, which showed the rest. Taking freed pages without an attachment was rejected: a returning peer may hold a history that `db recover` has abandoned.

A review of this fix found that a loan refuses the other volumes' checkpoints, which would count as a full disk and could start the next loan. Refusals during a loan no longer count.

**Cost.** A node polls its free space every 200 ms while it is full. A copy that restarts with a repaired page ahead of its log fetches pages where log would do.

**Tests.** `NodeLimitsTest.ADropFreesANodeThatRestartsAndLosesTheSpaceThatItHasFreed` and `ADropFreesANodeThatHasNoRoomForThePromiseToANewWriter`. The original schedule passed 600 seeds.
`TheJournalStaysBoundedWhileACheckpointWaitsForAPageCopy` covers the seventh row; without its fix the journal reaches 15 MB instead of 256 KiB. `ArchiverTest.CheckpointsThatALoanRefusesRemoveNoHeldLog` covers the refusals during a loan.
