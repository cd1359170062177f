# Versions, undo and recovery

## Problem

Taking a snapshot has to be O(1), memory has to stay bounded under an hour-old snapshot (144 million transactions at
the peak rate), an abort must not log, and a restart must serve at once. None of the alternatives below was built:
they were rejected on paper, and the numbers are for what was built.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a reader learn a writer's commit LSN? | Writing it into the rows after the commit doubles the redo. A paged map of 8 bytes for each transaction is 1 GB for an hour-old snapshot. | A ring of 8,192 recent outcomes. A snapshot also has an id limit, so an outcome that leaves the ring is kept only if its transaction was running when a live snapshot was taken. |
| Where does undo go? | A page chain for each transaction costs 8 KiB for a 100-byte record until purge. | One append-only chain for each thread, shared by its transactions. |
| How does recovery find unfinished transactions? | A durable slot with the last undo pointer adds a record and a shared latch to every write. | One commit bit for each id. A reserved id without it is aborted, and a forward scan of the undo logs reverts its entries. The bit also answers `pg_xact_status`. |
| Secondary indexes | Entries without versions need a table lookup for each index-only read and unique check, and a purge that knows the index expressions. | Every entry has the 13-byte header. |
| Undo for bulk loads | Skipping undo only for a tree of the same transaction misses `CREATE TABLE` followed by a separate `COPY`, which is the usual order. | One record for "everything that this statement inserts above the tree's last key". Rolling it back scans only that range. |
| Locking millions of rows | Escalating to a table lock changes what others may do. Locks in the row header make every foreign key check write redo. | Locks are in memory. Beyond 512, those of written rows are dropped (the header holds them), and the others move to a temporary tree. |

## Measured

`transaction_benchmark` on the shared 32-core development machine (load average 25), one run. An operation is a whole
autocommit statement on 200,000 rows of 100 bytes, with a volume that discards its log.

| Operation | 1 thread | 16 threads |
| --- | --- | --- |
| Point read | 1.7 µs | 10.8 million/s |
| Range of 50 rows | 5.2 µs | 3.1 million/s |
| Update of a random row | 2.9 µs | 762,000/s |
| Insert and delete of one entry | 2.2 µs | 612,000/s, with purge 104 undo pages behind |

Writes stop scaling at about 4 threads (804,000/s). The profile there shows the id allocation (8%), the status page's
latch (7%) and the log append. That is five times the gateway's roofline, so striping the status page was not tried.

At a fixed 2 units (cap 56 MiB), one transaction each updated 1.5 million rows, locked them with `FOR UPDATE`, and
inserted 1 million rows with distinct foreign key parents. The process peaked at 40.9 MiB. At 32 units those
statements took 1.9, 0.7 and 1.0 µs for each row. Rolling back a delete of 1 million rows returned in 0.3 ms.

## Bugs that the tests found

| Test | Bug |
| --- | --- |
| `stress_test.cc` | A crash rollback restored a delete that the predecessor's purge had already passed. The new process had not published a horizon yet, so the entry stayed forever. It leaked space and gave no wrong answer. |
| `model_test.cc` | A successful insert tells the client that the key was free. After a rollback to a savepoint nothing kept it free, and a later advance did not check it. Undone keys now join the read set. |
| `tests/isolation/test_concurrent_constraints.py` | `CREATE INDEX CONCURRENTLY` returned a phantom row. A writer that had planned before the index existed overwrote a row for which a newer writer had already added an entry. Entries carry their own versions, so nothing hid the stale one, as PostgreSQL's heap would. The build now starts with a step in which writers only erase entries. |
| ThreadSanitizer | Borrowing a lock rewrote a field of the waiter's state, with the same value, while the waiter read it. |
