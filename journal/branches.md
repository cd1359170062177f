# Branches from pinned roots

## The problem

`db clone` read every page through the log members, six times, and then wrote an archive image before it served: 37 MiB/s on separate machines, or three hours for 400 GB. The result had to fit one disk.

## The design

Run files never change, and a root lists them. So a node can **pin** a root by hard-linking its files under another owner's names (`PageShard::PinRoot`). A new copy is such a root plus the log after it.
The branch takes the source's log members and slice map. `Seeding` has a shard for the whole volume or for each of the node's slices, and the controller chooses one end LSN for all, as for a full copy.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who counts references | The file system | Counts in the journal: a purge, a rolled-back disk or a lost record of one database could then free the other's file. |
| What keeps files while they are linked | A counter in the shard, which defers the freeing of superseded files | Linking again after `ENOENT`, as the prototype did, which a busy source can repeat without bound. The writer role, which a page copy holds for minutes. |
| A pin that lasts | A second set of links, under a random owner. A start removes it as an orphan. | References to `RunFile`s: they keep the compactor polling, and block the source's deletion. |
| A root before the start LSN | Apply the missing log from a member | Waiting for a checkpoint at the start LSN, as the prototype did. A checkpoint ends at a frame boundary, and a copy may lag or not know the commit point, so it may never come. |
| Too few usable copies, an old node, a recovery | A full copy, with the reason | An error: `db clone` is also how one rescues a source with three copies. |

The source's checkpoint is still requested, because its run is then shared instead of written twice. While a pin waits, the node paces no checkpoint: the slots may be taken by those of other volumes.

**The first image.** An image that is read beside a writer restores nothing before its end, which at 400 GB is 100 minutes away. So each node pins the branch's finished roots again, and the archiver reads those
(`CreationSnapshots`). An image may mix pages of any age from its start on, so a lost snapshot needs no restart: the image continues with current pages, and only the earliest restorable time moves.
The image is still a full copy of pages. Images of run files would let it refer to the source's objects.

**Staying shared.** The idle pass would compress each partition once for each owner, and so double the disk without a write. It skips files with several links, as do the merges for low space, which would free nothing.
A key rotation must rewrite them, and does so only above a floor of free space. Folds for writes and reads go on, so a busy source gradually stops sharing.

## Bugs

- `RemoveFileInSteps` truncated a file before it removed the name, which emptied the prototype's clones when their source was purged. It now removes the name first, and truncates only a file without any.
- Without retained log, a node with an old root asked the members in turn for the log after it. The current ones no longer had it, and one that lagged answered that nothing had committed yet, which reset the count of failures.
  That stalled 30 of 1,200 seeds of `random_branches`. The count now resets only when log arrives.
- A key rotation rewrote shared files down to its floor. But a database may use only eight times the free space, so its source then refused every write with 53100:
  a source of 127 MiB was limited to 21 MiB on disks of 300 MiB. The rewrite now also leaves room for its outputs and a sixth of the database's size. A larger neighbor on the same nodes can still reach its limit first.

## Measurements

`bench/branch.py --sizes-mib 300 3000` on one quiet machine of 32 cores and one disk, with an archive in a directory. The time is from the command's start to the answer of the clone's first query.
The load is 10,000 single-row updates/s. The first clone of each size directly follows the loading. The CPUs waited 0.2 s (whole) and 1.6 s (sliced) for their host in a whole run.

| Source | No load, s | Under load, s | Most disk added |
| --- | --- | --- | --- |
| 295 MiB, `--full-copy` | 5.92 | 11.29 | 100% |
| 295 MiB, whole | 0.33, 0.24, 0.24 | 0.28, 0.28, 0.28 | 0.17% |
| 2,857 MiB, whole | 0.39, 0.27, 0.27 | 0.44, 0.34, 0.35 | 0.01% |
| 295 MiB, 64 slices on nine nodes | 0.50, 0.38, 0.32 | 0.61, 0.65, 0.61 | 0.67% |
| 2,857 MiB, sliced | 0.63, 0.65, 0.58 | 0.90, 1.39, 1.34 | 0.57% |

The disk figure is the clone's unshared run files at its first answer. It leaves out the archive, and what the source rewrites afterwards.

The limit was counted, not measured: about ten syncs in series, three writes to etcd and a compute's start, or some 0.1 s. The controller's 50 ms polls add to that.
A sliced branch under load checkpoints, links and publishes 384 copies, here on one disk. Its time doubled at ten times the size, and that was not traced. It is the case to watch at 400 GB, where a node links about 5,000 files twice.

## What is left

- A copy that is rebuilt or moved gets pages, not files, and shares nothing. That includes a node that was down during the command.
- The slice planner evens out each database by itself, so a new node takes unshared slices of both.
- Placement, the size limit and billing count shared bytes twice.

## Tests

`tests/simulation/branch_scenarios.cc` compares every page, byte for byte, with the source's version at the end LSN. Seven schedules each catch a mutation. `branch_test.cc` cuts the power at every third disk step of a seeding.
