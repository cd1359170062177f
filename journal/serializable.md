# Serializable isolation

**Problem.** alf.io counts the uses of a promotion code at `SERIALIZABLE`, which was refused. Snapshot advance already had a read set and a test of whether it has changed.

| Option | Result |
| --- | --- |
| Validate the read set at commit | Wrong. The validation parks, so both halves of a write skew can pass. |
| PostgreSQL's detection of two consecutive read-write dependencies | Not built. It aborts fewer transactions, but every read enters a shared table that outlives its transaction, and a reader on a replica cannot take part. |
| Sequence numbers, with validation against the uncommitted versions of lower numbers | Not built. Each commit waits for the wake-up of its predecessor, and a slow validation has to give up its number. |
| Validate and commit under one mutex | Right, but a scan of a million rows, or of pages that are not cached, stops all serializable commits. |
| **Validate without the mutex, then check only the commits since then under it** | Chosen. |

The sequencer keeps the LSN and the last undo record of the latest 8,192 serializable commits, in 128 KiB that the first one allocates. Under the mutex, a writer repeats its
lookups if they are few, and otherwise follows those commits' undo records. Past 1,024 steps it releases the mutex for the check. After four such rounds it keeps the mutex, so it cannot starve.
Commit order is a serial order, and a snapshot is a prefix of it, so readers need no validation.

The price is that one changed read aborts a writer, where PostgreSQL needs a second dependency.

## What the read set missed

- The comparison stopped at the transaction's own version, so an increment written at commit hid a change of a counter that had been read. Validation ignores own versions.
- Escrow keeps an increment's `WHERE` true against the increments before it, but not against a later one that commits first. Such an update takes the row lock at this level. `CHECK` constraints hold in every order.
- `SKIP LOCKED` scans were not recorded, and two that find nothing can form a write skew.
- Past 1,048,576 entries every concurrent commit was a conflict, so a large report could never save its result. The limit only bounded time, and does not apply at this level.

## Writes that are rolled back

`tests/isolation/test_serial_orders.py` runs three random transactions at once, and replays those that commit in every order. At `REPEATABLE READ` it finds an anomaly
in 10 of 2,073 rounds. At `SERIALIZABLE` it found one in 6,506: a transaction got 23P01 for an insert, repeated it with success after another had deleted the
conflicting row, and rolled it back to a savepoint. It had no undo record left, so it passed as a reader, although constraints are checked against the newest rows and not the snapshot.

- Such a transaction is now validated. That alone misses a row that is deleted before the write and inserted again after its rollback, so a changed key counts even if the values are equal.
- Counting every new version was rejected: one caught error would make each later read of a hot row a conflict.
- The scan of a schema change depends on values, so its rollback invalidates the read set.
- An increment records no read of its counter, and only escrow keeps its success true. After a savepoint, increments are ordinary updates.

With statements concentrated on two tables, 4 of 27,631 rounds showed another cause. `ON CONFLICT DO NOTHING` did not record the row that an exclusion constraint had found,
so the row's deletion neither failed the commit nor, at `REPEATABLE READ`, barred a snapshot advance. It is recorded now, as a duplicate key is.

The simulator's mutation `commit_without_validation` is caught by `commit_write_skew`.

After both fixes, 23,963 rounds had no anomaly, while 88 of 7,367 at `REPEATABLE READ` did.

## Retries beside PostgreSQL 18.6

`bench/small_bank.py` with 32 clients, in three alternating runs of 8 s. The table has the retries for each committed transaction.

| Keys | Tusker, `REPEATABLE READ` | Tusker, `SERIALIZABLE` | PostgreSQL, `REPEATABLE READ` | PostgreSQL, `SERIALIZABLE` |
| --- | --- | --- | --- | --- |
| Uniform | 0.0001 | 0.0001 to 0.0002 | 0.0002 to 0.0003 | 0.0006 to 0.0007 |
| Zipf 1.1 | 0.41 to 0.42 | 0.54 to 0.59 | 0.39 to 0.70 | 0.57 to 0.98 |

So the expected excess over PostgreSQL did not appear on this mix. The machine was overloaded, and rates varied five times between runs. With Zipf keys, Tusker's `SERIALIZABLE`
had 0.28 to 0.65 of its `REPEATABLE READ` rate in each pair, and was below PostgreSQL's in two of three. The retries do not explain all of that. The sequencer's mutex may, if its holder is descheduled; that was not measured.

## A hang that was blamed on it

`test_killed_migrations_leave_whole_tables` hung in two runs of the whole suite with this feature. Its threads migrated until a crash gave them an error, but a session that is idle
at a crash resumes without one. That happened in 2 of 27 kills without the feature. The test now stops its threads, and always has one such session.
