# Slices that subscribe to the committed log

## Problem

A volume had to fit one disk, and six nodes did all its work. Replacing a node took 18.7 s for 4.4 GiB, which extrapolates to 26 minutes for 400 GB.

## Decisions

The alternatives below were reasoned about, not built.

| Question | Chosen | Alternative, and why not |
| --- | --- | --- |
| How do pages get redo? | They subscribe to the committed log. | A quorum for each slice makes a commit wait for the slowest of many quorums, and changes recovery. |
| How does a filtered frame keep its LSNs? | An entry kind that only advances the LSN. The redo index changed by one line. | An LSN in each record needs a second parser and index path. |
| Who tells a node to follow a volume? | The log members poll it, and the reply is its report. | With the controller in that path, a wiped node would wait for etcd. |
| How does a new log member get the unreleased log? | It skips to a peer's last released checkpoint, and catches up as usual. Admission then implies that it has the log. | Copying retained files needs a second transfer path and a new admission rule. |
| When does a replaced copy go? | It stays in the map as leaving, until a third map. | If it only lingered outside the map, nobody could find it in the case that it exists for: the three other current copies are lost. |
| What if a slice has a fenced writer's tail, which only its successor committed? | The writer refuses a page beyond its own commit point. | The epoch check alone misses a frame that ends just before the successor's marker. |

A forwarded read must end before the writer's timeout, because the writer would otherwise close a commit connection on account of a paused slice.
Retained log of an earlier boot may be readable without being durable, so a sliced volume writes it again from its checkpoint.

## What failed

- Three of the first 700 random schedules left a node unable to start. It held only slices, so its journal had a single batch, and damage to that
  looked like page files without a journal. Such a node now writes two batches.
- Three mutations passed at first. The simulator did not compile mutations into `storage_protocol`, and the planner had its own copy of the rule for
  removing a leaving copy. Both now call one function.
- In one of those 700 schedules (seed 99), two lagging log members never caught up. The first guess, that a sliced volume must write more log, was only
  the condition. The seed draws 1 KiB for `fetch_log_bytes`, which was also the size of a chunk of retained log, and chunks are padded to 4 KiB. A laggard's frames
  are that small and its peers' are not, so it alone wrote a file for every 2.3 KB of log and could not exceed the load's 460 KB/s. A chunk now has at least a block
  of log. Switching that on 3, 4 or 5 MB into the failing schedule made it converge each time. The default of 512 KiB was never affected.

## Forced recovery

`db recover` could choose a log that ended before every checkpoint of a slice. All six copies had then diverged, and none could be rebuilt.
The check is in the writer's opening, because the controller does not know which log the opening will choose.

Checking alone is not enough. A copy that has the abandoned commits only in memory passes, and can checkpoint them before it hears of the new marker.
So the request also stops such checkpoints. `recover_behind_slice_checkpoints` without the check, and `delay_recovery_marker_to_slices` without the
promise, each lose a page in 4 of 4 seeds. With them, each passes 20 of 20. A refused opening retries, since a log member with the longer log may return.

The promise as first written could serve a wrong page. A refused checkpoint has already written its run, and the next merge published that run under the
old checkpoint's LSN. The copy then looked clean, and skipped the new history's redo because its pages had higher LSNs. A checkpoint that failed on a full disk, and
a page that was repaired from a peer with more log, had the same effect. The record now counts the highest LSN in the runs, and repaired pages count as fetched.
`merge_slice_runs_during_recovery` covers the first case; no scenario covers the repair.

The promise stays in memory. Losing it cannot cause a wrong page: a copy that has checkpointed abandoned commits serves no reader of the new epoch. It can
make a slice unreadable, but only if every usable copy restarts in the seconds before the marker reaches it, and finds a log member that the recovery did not.

## Measurements

One run each, with all processes on one 32-core machine at a load average above 200, and data on tmpfs. The table has 160,000 rows of 896
hexadecimal digits, in 64 slices. `--repair-mib-per-second 8` makes the destination's rate the limit, so this shows how the work divides, not how fast
hardware copies. With six nodes the volume is whole, and a node is wiped. Otherwise a node that holds only slices is killed, and the time runs from the first
`copying` status until every slice has six copies; it has a resolution of about 1 s. Every row was correct afterwards.

| Storage nodes | Run files on a node, MiB | Repair, s | Including detection with `--replace-after-seconds 1`, s |
| --- | --- | --- | --- |
| 6, not sliced | 134 to 141 | 19.9 | |
| 12 | 65 to 74 | 4.0 | 6.9 |
| 30 | 21 to 29 | 2.4 | 4.9 |

## Remaining

Slicing stays off by default until the first four are done.

1. Independent fault testing with the history checker, a test with nodes of the previous release, and a format fixture with a sliced volume.
2. Clones and restores that seed slices directly. Until then a database above one disk cannot be restored.
3. A copy's promise to a recovery must survive its restart.
4. Repair and scrubbing of unreleased log; pacing of bulk writers by the slices' lag; alerts on the two controller metrics.
5. Archive images written by the slices in parallel, direct reads by replicas, and placement by bytes.
6. Fuzz targets for slice frames and slice records; measurements on separate machines, including the on-sale's p99.
