# After a swap of names, one connection string wrote to two databases

**Symptom.** `shop` was renamed, and its clone was renamed to `shop`. A pool's old sessions went on committing to the first database, and its new ones to the second.

**Cause.** A rename keeps the sessions, and freed the name at once.

| Option | Result |
| --- | --- |
| Refuse a rename while sessions are open, as PostgreSQL does | A pool that reconnects prevents every rename, and a harmless rename loses its sessions. |
| Gateways close such sessions when the name gets a new route | Application gateways get no routes, and one that is cut off gets them late. |
| Refuse the name while its former holder has any session | A database that is in use holds its old names for good. |
| Compare `backend_start` with the rename's time in the record | It misses sessions if the compute's clock is ahead of the controller's. |
| The saved sessions carry the latest `backend_start` under each name | Chosen. It costs no byte in a session, and one pass over the sessions in a handover. |

**Fix.** Before a creation, rename or undrop takes a name, the controller asks the compute of each ready database that has had it, and refuses while such a session
is open or the compute does not answer. The count can only fall, because a gateway refuses a login that spans the rename. Only the owner's was refused before.

**A dropped database** freed its name at once too, although its compute serves application gateways until its agent stops it or its volume is fenced. It now holds the name until one of those is confirmed,
or a purge has left fewer than 4 copies. Waiting for the fence alone would block the restore of a database that has lost its quorum. If its host is lost too, `node remove` is the operator's statement that the compute has ended.

**Limits.** A rename that a compute of an older release handed over recorded no name. `db restore --in-place` passes the name before the fence, but [starts no compute](../../restore-in-place.md) until then.

**Test.** `test_name_reuse.py`.
