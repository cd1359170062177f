# An earlier release's unique index admitted a duplicate until its rebuild

**Symptom.** ce991b7 stored the key `émile` for a row whose key is now `mile`. The first transaction after the upgrade inserted `mile` and committed, and the index could no longer be rebuilt.

**Cause.** Only readers avoided an outdated index. Writers compared the earlier keys, and the [background rebuild](upgrade-rebuilds-under-other-settings.md) needed their settings and then waited for their locks.

**Fix.** The row writer rebuilds such an index before it adds the first entry, in its own transaction, if its settings reproduce the stored entries. Otherwise, or if the current keys have
duplicates, the write fails with 55000. Deletes, and updates that leave the index alone, need no rebuild, so a duplicate can be removed.

| Option | Why not |
| --- | --- |
| Scan the table for each written key | Quadratic for a load, and its locks keep the rebuild waiting. |
| Wait for the background rebuild | That waits for the writer's own table lock. |
| Rebuild while planning | Misses `COPY` and cascades, runs for `EXPLAIN`, and leaves an enclosing `DELETE` with the dropped tree if its trigger inserts. |
| Raise the writer's table lock | Two first writers deadlock, and readers stop. |
| Lock the index's OID in the row writer | Chosen. Every write passes there, and no query reads the index. |

**Cost.** The first writer scans the table two or three times and builds the index, and the index's other writers wait until its transaction ends. A rollback discards the work, which the
background rebuild then does. Other tables pay one test of a flag for each row and secondary index. Not measured.

**Tests.** `tests/formats/test_earlier_semantics.py` and `test_index_upgrade.py`.
