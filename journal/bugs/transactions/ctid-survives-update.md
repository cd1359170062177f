# ctid survived an update

**Found by** the review of the manual, and the independent test of transactions.

**Symptom.** Two buyers claimed one seat by its `ctid`. At `READ COMMITTED`, a batch delete by `ctid` waited for a renewal and then deleted the renewed row.

**Cause.** `ctid` was a function of the row's key.

**Fix.** It also has the writer and the link of the version's header, which every stored version already has. [The journal of ctid](../../ctid.md) has the options. A scan or lock loads the header into a hidden column, so the recheck sees the new value.
A read of it enters the read set with a scope in which any new version is a change. Otherwise a snapshot could advance past an update that kept all values.

**Cost.** A binary `ctid` is a handle that can expire, and their table takes up to 4 MiB. Reading `ctid` runs on the writer and fetches the table's row, and an update that names it is no increment.

**Tests.** `tests/isolation/scripts/ctid.txt`, `tests/integration/sql/test_binary_ctid.py` and `tests/differential/scripts/ctid.sql`.
