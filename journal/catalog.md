# The catalog in memory

## Problem

Every statement needs descriptors, and must notice a schema change at once: it locks its tables and then binds
against the latest committed catalog. That check is on the path of every cached plan. Schema changes are
transactional, and a compute at 2 units has about 20 MiB for everything but the pool.

## Design

The whole catalog is one immutable `CatalogSnapshot` with a version number. A cached plan is valid if that number
has not changed, which is one atomic load. Each thread wraps the shared pointer in a reference count of its own.
The price is that any schema change or `ANALYZE` makes every statement plan again once.

A commit releases its locks inside the engine, before the catalog can publish. So the version is set to
"publishing" first, and whoever reads that value waits for the publisher's mutex. The engine needs no hook.

## Copying the snapshot was too slow

The first version copied five hash maps and B-trees for each change. `CREATE TABLE` with a serial key, a unique
column, a check and a foreign key makes about ten changes. `SharedMap` now shares leaves of up to 128 entries between
versions. One run each, at 2 units on a busy machine:

| Step | Whole copies | Shared leaves |
| --- | --- | --- |
| Tables 1 to 200, one transaction each | 0.83 s | 0.56 s |
| Tables 201 to 1,000, in one transaction | 16.6 s | 1.3 s |
| Tables 1,001 to 1,200, one transaction each | 9.1 s | 1.1 s |
| `DROP SCHEMA ... CASCADE` | 3.3 s | 0.44 s |

Changing a private snapshot in place was considered and not built. It would have fixed the time, but each cached plan
would still have kept a whole copy alive, which nothing charged to the accountant.

## Definitions are SQL text

Defaults, checks, index expressions and views are stored as text, which keeps the bound tree out of the disk format.
Text has to keep its meaning, and each of these was found by comparing with PostgreSQL:

| Case | First attempt | Now |
| --- | --- | --- |
| Renaming what a view reads | Refused | The old names stay in the view as aliases, so no column reference is resolved again. |
| `*` in a view, then `ADD COLUMN` | Only the binder hid the new column | `*` is expanded when the view is created, so that `pg_dump` gives the same view. |
| Renaming an enum label that a default uses | Refused | A literal whose type is an enum is stored with a cast, and can be found. |
| A view that groups by a primary key | No dependency, so the dump did not restore | The view is bound once more without the key to learn whether it needs it. |

## Bugs found

- A default could name a sequence that had been dropped. The name was resolved and locked, and then resolved again,
  by which time it could mean another object. Random schema changes from four sessions found it within a second.
  Resolution now repeats until the catalog's version is stable.
- `SET CONSTRAINTS` survived `ROLLBACK TO SAVEPOINT`. A differential script found it.
- Labels had hashed OIDs in `pg_enum`. SQLAlchemy orders labels by OID, and reflected them in the wrong order.
- An `UPDATE` wrote the default of a newly added column into the row. To a snapshot advance the column then looked
  changed, which gave a needless 40001 after a migration. An interleaving test found it.
- `CREATE INDEX CONCURRENTLY` could leave a stale entry, which an index-only scan returned as a row. A writer that knew
  the new index added an entry, and an older writer that did not then changed the row without erasing it. PostgreSQL
  tolerates such entries because it checks the heap; here an entry is trusted. The first test of builds under load
  missed it, and one with longer transactions found it. Writers now learn to erase before any of them adds.
- `ALTER TABLE` resolved its table's name twice, and crashed if the name had come to mean another table in between.
  The test of concurrent schema changes hit it in one of about 15 runs under sanitizers. A review for the same pattern
  found that a cascading drop could reach an object that had moved away while its lock was awaited.
