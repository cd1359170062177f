# An upgrade from c96bea4 corrupted an index on a routine with NULLIF

**Found by** the independent test of the operator's tools.

**Symptom.** A lookup missed its row, and a unique index admitted a duplicate.

**Cause.** 0.2.0 changed the type of `nullif(date, timestamp)`. Stored expressions kept the wider type, but a routine's string body did not, and only indexes of ce991b7 counted as outdated.

**Fix.** When a table of c96bea4 or earlier is loaded, an index that may reach such a body becomes outdated. The evaluation for earlier entries widens `NULLIF`, so the comparison recognizes them and the index is rebuilt.

**Rejected.** Keeping the wider type in earlier string bodies: a database that has run on 0.2.0 would change its meaning a second time.

**What remains.** If 0.2.0 has changed the table's definition, nothing says that the index is older. If it has written rows, the index has both kinds of entries and stays unread. `tusker_check` reports both, and `REINDEX` repairs them.

**Cost.** One comparison of each such index.

**Test.** `tests/upgrade/test_routine_index_upgrade.py`.
