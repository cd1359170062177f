# Foreign keys

## Problem

PostgreSQL queues a trigger event for every row and runs it at the end of the statement. A load of millions of rows
cannot keep such a queue in 56 MiB, and the on-sale's checkout should not pay for one.

## Design

The parent is looked up and locked as soon as the child is written. That is the whole check if the parent exists: a
later delete of it in the same statement finds the child. Only a missing parent is queued, in a list that spills.

A queued event is a key, not a row. Checking it asks "is there a child with this key, and no parent?" of the current
rows. An event whose change was rolled back passes by itself, so savepoints do nothing to the queue.

Referential actions run breadth first from the same queue, so a chain of any length needs no stack. Validation of a
loaded table sorts the child keys and probes the parent's index in order.

Measured once at 2 units (half a core) on a busy machine, with the process's memory sampled every 5 ms:

| Work | Time | Peak memory (cap 56 MiB) |
| --- | --- | --- |
| 500,000 children before their parents, deferred | 4.8 s | 37.8 MiB |
| Deleting 200,000 parents with `ON DELETE CASCADE` | 6.1 s | 37.4 MiB |

In a profile of the small on-sale, foreign key checks were 3.5% of a worker's time.

## An orphan under concurrency

Four sessions ran random writes on eight keys while a fifth counted orphans. It found one within 5,000 statements.

The delete of a parent scans for children at a snapshot, and then locks each. Meanwhile one transaction had changed a
child's primary key, and another row had taken the old key. The lock succeeded, the locked row had another parent,
and the scan went on without ever seeing the moved child. A row that had vanished already restarted the scan; one
that was replaced did not. Now any difference between the scanned and the locked row restarts it, and 120 more runs
found no orphan.

The fix needs the scanned entry alone to say whether a row is a child. A secondary index on only some columns of the
foreign key is therefore no longer used for this search.

Locking the parent again whenever a child's index entry moves would also have closed the gap. It was rejected because
it makes an ordinary update of a child deadlock with a delete of its parent, which PostgreSQL does not.

## Deferrable unique keys

The engine's duplicate check is immediate, so a deferrable key has an index that is not unique. Each written key is
checked again at commit, under one lock that orders such commits. A lock per key would make the second writer wait
as PostgreSQL does, but would take memory for every row of a load.
