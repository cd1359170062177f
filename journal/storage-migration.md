# Migrating page files to run files

## Problem

Formats 1 and 2 keep a volume in one file of slots. A node with 3,000 volumes, or one of 400 GB, must serve at once after an upgrade, perhaps on a
nearly full disk. Keeping the old write path until a volume's turn would leave two page stores to maintain for good.

## Options

Only the last was built.

| Option | Cost |
| --- | --- |
| Convert before serving | The node is away for minutes to hours, and six nodes take turns. |
| Rebuild each node from its peers | One copy fewer for that long, and no upgrade of a stopped cluster. |
| Convert the last sixteenth of the file, and truncate it | Each step scans the whole map, touches every partition, and needs up to 25 GB at 400 GB. |
| Make the page file an input of folds | The merge policy must know the old format, and the smallest step is a partition of 32 MiB or more. |
| Write the pages as ordinary images in the order of their ids, and punch holes (chosen) | The images may pass a merge and a fold. Scattered slots take a system call each. |

The run store has one hook, `BottomLayer`, for a page of which no run has an image. The only new state is a page id in the root. A read that races with a step is repeated.
The page map is never punched, so holes can be punched again after a crash.

## Measured

Release c96bea4 wrote 201 volumes: one with 1.5 million compressible rows, and 200 with 50 rows. Three nodes' directories were then started with each release, all at once and without
writers. The machine had a load average above 200 on 32 cores, so wall times say little.

| | c96bea4 | Migrating |
| --- | --- | --- |
| Until the node serves, s | 0.76-0.78 | 0.46-1.03 |
| Until all volumes are converted, s | | 40-59 |
| CPU time until then, s | | 2.6-3.9 |
| `pages/` before, at most and afterwards, MiB | 265 | 265, 268 and 41 |
| Open files in `pages/` 90 s later | 0 | 0 |
| CPU time in 15 idle seconds, s | 0.05-0.07 | 0.05-0.06 |
| Anonymous memory then, MiB | 5-7 | 15-16 |

The old nodes had read no page, so the last row may only show the cache. Neither 3,000 volumes nor 400 GB were run.

## What failed

The commit "Convert page files to run files in the background" still has both write paths. Its `simulate --scenario random_in_upgrade` changes each node's format at its first
restart, under the usual random faults, with steps of 1 to 16 pages.

- **40 of 15,000 seeds** could not read or compare all copies in time. A page under a damaged leaf that was never written is repaired with a blank entry at LSN 0. Folds dropped such entries, which
  exposed the damaged leaf again. They now stay while the store has a bottom layer.
- **9 seeds** remained, most with pages that were still damaged. The pages under a lost map block are now listed for repair together.
- **4 seeds** of a third, unfinished run did not end the comparison of the copies within 60 simulated seconds. In seed 8108, each of 120,000 page ids read the same bad sector. A failed
  read of a map block now holds for 20 ms, which was not enough. Every id under the lost directory was still listed after its repair, for each comparison and for
  a conversion of 1 to 16 pages a step. Omitting the ids that a run already hides moved the failure: the search for lost pages read each id in turn, which took 4 s for 4,096. It now uses the same listing,
  one scan of the run indexes for each leaf. With both changes applied to that commit, seeds 6421, 6500, 8108 and 8483 end in 3 to 9 simulated seconds, and seeds 6000 to 8499 pass.

That scenario went with the old write path. `StoredStateTest` damages the stored directory of format 2 instead, and repairs it from a second one.

No seed lost a commit or returned a wrong page.
