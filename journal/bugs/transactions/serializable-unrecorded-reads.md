# SERIALIZABLE missed reads

**Found by** the independent tests of transactions and of applications.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A booked a whole day and then shortened it, B booked the afternoon, and both committed without a serial order. A deferrable key did the same. | A read of the latest rows was recorded only after a savepoint, on the assumption that a lock protects it. Here only the own entry did. | Such a read is recorded unless its caller names a `ReadProtection`. The check of a deferrable constraint has none. For another exclusion constraint, erasing an own entry records what its check had read. |
| A skipped row's holder committed, and the skipper did too. | Only the filter's columns were recorded, and a lookup by key recorded nothing. | A busy row is recorded with its version and its lock's stamp. |
| 23505 for a key that the transaction had read as free | An error was compared with the reads only after a savepoint. | It always is at this level, also for 23503 and 23P01. |
| 23505 at the commit, for a deferrable key that its statement had found free. The extended generator found this. | The first check was no read. | It is one. |
| A reader with 1,000 row locks got 40001. | The undo record of its tree of spilled locks counted as a write. | The transaction keeps the command of its first write. |

**Rejected.** Recording every exclusion check makes two bookings in one gap conflict, although each one's entry keeps its check true. Recording every erased entry made two transactions conflict on a placeholder in a deferred key, which neither had checked. The first fix recorded a deferrable check only when its entry was erased, but nobody waits for that entry, so the snapshot could advance past a duplicate before. The test of the fixes found that in 1 of 8,533 histories.

**What remains.** A transaction that skips a row and commits before its holder is not checked against it, as in PostgreSQL. A holder that writes nothing leaves no newer stamp unless another commit precedes its end.

**Cost.** At this level, erasing an entry of an exclusion constraint takes one more lookup. Under a deferrable one, a commit in the gap before a checked range is a conflict. `SKIP LOCKED` no longer skips rows whose commit is not yet durable, since that would fail the commit.

**Tests.** The last cases of `tests/isolation/scripts/serializable.txt`. `test_serial_orders.py` now changes and deletes own bookings, requires a serial order for a constraint's error too, and replays skipped rows.
