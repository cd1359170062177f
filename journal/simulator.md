# The simulator

## Problem

The quorum protocol had been explored only in an abstract model, and membership changes, reads, leases, torn writes and
liveness only on paper. Tests on real processes cannot lose an unsynced write, and cannot replay a failure.

## Decisions

- **One forked process for each seed.** A crash has to abandon fibers that hold latches and locks. Unwinding them would run
  cleanup that a real crash does not. A seed costs 42 ms of CPU, a third of it in the kernel. Huge pages and larger malloc
  caches saved 11% in one trial, and were left out.
- **One oracle for both workloads.** Commits form a tree, and all that was ever acknowledged must lie on one path. The page
  workload writes the commit's id into a page, and the transaction workload into a ledger tree, so a successor's state
  names its own place in the tree.
- **Leases are checked at each acknowledgement**, on every other writer, paused ones included. A reading client would have
  to hit a window of a few milliseconds.
- **Each seed leaves out half of the kinds of fault**, and draws its own sizes and limits.

## How strong the random schedules are

The first version passed almost every seed, which said little: it also passed with most of the quorum mutations enabled.
So the number of seeds that fail under each mutation became the measure of the fault injector.

| Mutation | a714fa7, of 120 | 43a843d, of 600 | ce8fa80, of 600 | 6d2f1ce, of 600 |
| --- | --- | --- | --- | --- |
| `acknowledge_at_three_copies` | 0 | 0 | 289 | 285 |
| `cut_tail_without_four_copies` | 10 | 145 | 167 | 160 |
| `longest_log_wins` | 0 | 8 | 9 | 7 |
| `no_marker` | 0 | 3 | 2 | 4 |
| `fence_only_three` | 0 | 0 | 13 | 12 |
| `trust_restarted_disk` | 0 | 1 | 24 | 32 |
| `readmit_without_asking` | 0 | 0 | 16 | 17 |
| `merge_fence_and_read` | 0 | 0 | 0 | 0 |
| `rebuild_from_committed_only` | 6 | 38 | 31 | 31 |
| `skip_lease_wait_after_dead_predecessor` | 0 | 2 | 0 | 0 |
| `swap_members_directly` | 0 | 0 | 0 | 0 |
| `evict_above_commit_point` | 10 | 49 | 42 | 42 |
| `reply_before_durable` | 40 | 200 | 200 | 200 |
| `ignore_lock_stamps` | 12 | 48 | 53 | 71 |
| `advance_without_read_check` | 16 | 75 | 80 | 96 |

The first column leaves out seeds that failed from the slow repair or the wrong check described below. A third of the seeds
run transactions, so the last four rows cannot exceed a third.

- The second column adds chains of writers that each reach other nodes and die at an acknowledgement, and the rule that a
  commit which one opening did not find may never appear.
- The third adds rolled-back nodes that return to a fenced writer, and a direct count of the flushed copies at each
  commit point. Three copies meet every set of four, so that mutation loses data only if one of the three is also wiped.
- Three mutations are still caught only by their directed schedules at this number of seeds.

## Bugs found

These three, and seed 14485 below, were in the storage tier. [storage-bugs.md](storage-bugs.md) has the fixes.

| Seeds | Symptom |
| --- | --- |
| 55, 195, 372 and nine more of the first 1,700 at b074ad3 | A damaged block of the page map was repaired at one page id for each round trip, so the copy was unreadable for more than 10 s. |
| 2120 | After membership changes, a node asked only retired peers, and never repaired a page. |
| 6262 | A node served a replaced writer a page beyond that writer's commit point. |

The last two seeds are from the work on the first fix. No seed has found a bug in the buffer pool, the B+tree or the
transaction engine. The simulator has one thread, so that says nothing about their races.

Four reports were errors of the simulator's own checks:

- Under `READ COMMITTED`, a missing row was attributed to a delete that was not durable yet, although the row was already absent
  in the durable state (seed 849, just before a9aac82). Such a read now takes the ordinary check.
- The check that only a disk fault may cause damage failed 3 of 15,000 seeds. In each, a read met blocks that an injected fsync
  failure had just dropped. A failed sync now counts as a disk fault.
- Under `READ COMMITTED`, a row lock reported a row as missing that existed in every committed state. One transaction had
  deleted it and inserted the key again, and the waiter does not follow that, as in PostgreSQL. The model now records deletes.
- The check for leaked pages failed 30 of 400 transaction seeds. The pages were overflow values that a crash had left without an
  owner, which the next write through the same slot frees. The check now makes such writes first, and is exact.

## Campaigns

`simulate --seed FIRST --count N --jobs J --counters`, under `nice`, on a busy machine with 32 AMD EPYC cores.

| Commit | Seeds | Passed | Trace hash |
| --- | --- | --- | --- |
| Just before 588f127 | 3,001 to 33,000 | All | `923c4ad8d90ca6b6` |
| Just before e38c938 | 3,001 to 33,000 | All | `e4f8816876ee91bf` |
| ce8fa80 | 1 to 100,000 | All | `8fd6e1fe33c59453` |
| e739b57 | 100,001 to 200,000, in ten runs | All | `65cbf7db6240ff45` for the first 10,000 |
| 3e224b9, under ASan and UBSan | 200,001 to 201,500 | All | `8555db93b3adbec1` |
| 109dcb5 | 1 to 30,000, in three runs | All but 14485 | `e83616ff5247f898` for the first 10,000 |
| 9a49d20 with the fix of 6d2f1ce | 1 to 100,000, in ten runs | All | `98650b0c18b78f73` for the first 10,000 |

The last two ran on eight cores of their own. The last took 9 minutes, and verified 489,172 openings and 980,888 acknowledged
transactions. Seed 14485 was a slow repair ([storage-bugs.md](storage-bugs.md)). The fix changes that seed's schedule, so it was
also checked with a temporary switch that left the schedule as it was until the damage.

The run at ce8fa80 took 8 min 38 s with 10 jobs, and 70 minutes of CPU. It verified 488,822 openings and 1,020,881
acknowledged transactions. Each of the 21 kinds of fault was drawn in more than 30,000 seeds. It reached 74 of the 79 rare
paths that the product counts, among them:

| Rare path | Seeds |
| --- | --- |
| An opening adopted a tail that was not known to be committed | 94,161 |
| A writer was fenced | 58,554 |
| A node caught up from page images | 56,533 |
| A membership change completed | 30,668 |
| A successor rolled back unfinished transactions | 27,281 |
| A node cut its log | 20,667 |
| A page was repaired | 12,816 |
| Recovery found damage in the journal | 8,678 |
| A deadlock | 8,050 |
| A shrink waited for the quorum | 2,845 |
| A page map's directory was damaged | 1,409 |
| An opening found a joint configuration | 1,286 |
| An opening had to raise its epoch | 102 |
| A lock queue was reordered; a dead range was skipped | 2 each |

It did not reach `buffer_wait_for_frame`, `redo_does_not_apply`, `transaction.stamp_evicted`,
`transaction.status_page_expired` or `transaction.table_lock_transferred`. The workload takes no table locks, and a run is too
short and too small to expire a status page or evict a stamp.

With storage format 2, counters and the wider transaction workload, all 100,000 seeds passed on 1cb3558 (trace hash 381ad3cd930e047d).

## A review of changes to the tests

A reader who had not written them went through every edit to the fault tests, and found three that had weakened these:

- The test with 3,000 volumes had been cut to 200 under sanitizers. It is restored, and passed in 54 s under ASan and 147 s under TSan on a busy
  machine, with the first commit after 2.0 and 5.7 s.
- The random seeds under TSan had been cut from 60 to 6. They are restored, and take 50 s.
- The exception for a deleted key under READ COMMITTED also skipped the checks that a transaction reads its own writes and that a delete is
  durable before it is seen. Both apply again. The 1,500 seeds of `simulation_test` pass with them; the long campaigns ran before this change.

Two remarks are examined in [design-review.md](design-review.md). The test helper that creates volumes retries for longer than the controller does. The comparison of copies accepts a damaged
page that is repaired while it runs.
