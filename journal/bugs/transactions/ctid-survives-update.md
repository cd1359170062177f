# ctid survived an update

**Found by** the review of the manual, and the independent test of transactions.

**Symptom.** Two buyers claimed one seat by its `ctid`. At `READ COMMITTED`, a batch delete by `ctid` waited for a renewal and then deleted the renewed row.

**Cause.** `ctid` was a function of the row's key.

**Fix.** It also has the writer and the link of the version's header, which every stored version already has. [The journal of ctid](../../ctid.md) has the options. A scan or lock loads the header into a hidden column, so the recheck sees the new value.
A read of it enters the read set with a scope in which any new version is a change. Otherwise a snapshot could advance past an update that kept all values.

**Cost.** No `ctid` has a binary format any more; those of small integer keys had one. Reading it fetches the table's row, and an update that names it is no increment.

**Tests.** `tests/isolation/scripts/ctid.txt` and `tests/differential/scripts/ctid.sql`.
