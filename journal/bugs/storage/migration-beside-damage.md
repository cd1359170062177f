# Three faults of the migration from page files

**Found by** the simulator: 3 of 10,000 new seeds of `random_in_upgrade`. None lost or changed a page.

| Seed | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 10002867 | A page was reported as damaged, and repaired, without a disk fault. | A merge of runs needed the image under a page's deltas, which the migration had just moved from the page file to a newer run. The merge looks for such a run before it reports damage, but a fold had taken that one into a base file. | A merge ignores unreadable entries of a partition that a fold has taken from its inputs. |
| 10004153 | A comparison of the copies did not end. The migration repaired one page at each attempt. | The list of lost pages skipped every leaf of the map whose directory entry was intact. So the 512 ids under a damaged leaf were found only as each was read. | The page file remembers the leaves whose latest read failed, and lists their pages as lost. |
| 10008071 | A comparison timed out, and a repair waited for a checkpoint for 25 s. | Under a damaged directory, 262,144 ids get blank entries. A listing read an index block again for each of their partitions, since the cache had no room, and the migration's listing held the store's writer role. | A listing keeps its cursors across partitions, and skips index blocks that have only entries at the requested LSN. |

The seeds have partitions of 4 pages, or steps of 3 pages. With the defaults of 4,096, the last two cost little.

**Wrong guess.** Both timeouts first looked like the repair's memory limit, since 200,000 pages had been repaired by then. Counts of the rare paths for each 5 s showed that the repairs had ended early.

**Checks.** Each fix changes the schedule before the damage. So seed 10008071 was also run with its fix active only from shortly after the damage, and passed with 264,662 damaged ids.

**A wrong check.** In 10,000 further seeds, 20000339 failed because the scenario required a node to convert a damaged copy that had missed its retirement, and which no peer repairs under a later writer.
The controller deletes such a copy. The scenario now does so too, for damaged ones only.

**Cost.** None measured.

**Tests.** `RunStoreTest.AMergeReportsNoDamageInAPartitionThatAFoldHasTakenOver`, `StoredStateTest.AllPagesUnderADamagedMapLeafAreRepairedTogether` and `UncachedRunStoreTest.AListingReadsTheIndexOfARunOnceForAllPartitions`.
