# An independent fault check of 0.2.0

## Problem

`SERIALIZABLE`, replica reads, encryption and slice recovery were each tested by their authors. They had not run together under faults, judged only by the manual.

## Method

A separate recorder, which is not in this repository, ran about 60 sessions on a local cluster of nine storage nodes. It injected about 60 kinds of fault (kills, pauses,
dropped packets, wiped and rolled-back disks) beside resizes, clones and restores. The replies were then checked against the final state.

| Promise | Check | Control that made it fail |
| --- | --- | --- |
| Durability, isolation, restores | A dependency graph with real time, and sums | 22 planted violations |
| `SERIALIZABLE` | Writers read a sum in 30 ways and raise it, so no two may read the same value. Also 894 directed schedules of a read and a write. | `REPEATABLE READ`: 831 skews |
| Replica reads | They enter the graph, and are compared with the same query in a block | Replies from before a change |
| Encryption | A search for a known row, and a cold start without the old key | The search finds the row without a key |
| Session resumption | A model of each session's state | The build before the fix for a lost `SET` |
| Earlier data | cfbb598, ce991b7 and c96bea4 write and crash. The archives of the last two are restored. | A changed row and a deleted commit |
| Rolling upgrade from c96bea4 | The same history, with both kinds of gateway drained. No connection may close. | None of its own |

## Findings

No run lost a commit, read stale data or crashed a process.

| Finding | Outcome |
| --- | --- |
| At `SERIALIZABLE`, a counter increment that passed its `CHECK` and was undone did not count as a read. | Fixed |
| A quoted `"set_config"`, or one whose last argument was `NOT true`, was lost in a crash without ending the session. | Fixed |
| `pg_cancel_backend` misses a read on a replica. | Documented |
| A replanned statement describes its first table's OID. | Documented |
| In one rotation under load at 1a4c04d7, `tusker_storage_files_with_old_key` stayed at 1 on two nodes for 90 s, with 15 s of retained log. Two restores had failed during it. | Cause unknown. Keep the old key until the gauge is 0. |

The random histories missed the first finding, and the directed schedules found it in 9 s.

## Not covered

The runs used development builds up to 1a4c04d7, and were not repeated after the fixes. One machine shows nothing about power loss, damaged disks or clocks.
Memory caps, 20,000 sessions and latency were not checked.

## The repeat on the released code

The whole check ran again on 3afc454b: 735,591 records and 91 faults, with two rolling upgrades from c96bea4 and the data of all three earlier releases. It found no lost commit and no wrong answer.

It failed one check. In one of three histories with a key rotation, two of nine nodes still counted one file with the old key after two and a half minutes; the others had finished within 45 s. The run had deleted the
nodes' files, and their logs do not name the file, so the cause is not known. The count errs toward keeping the key. The next step is to log the remaining paths.
