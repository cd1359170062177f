# A parallel restore fired triggers on the restored rows

**Found by** the independent test of the operator's tools.

**Symptom.** In 6 of 10 runs of `pg_restore --jobs 8`, triggers changed the restored rows and doubled an audit table, without an error.

**Cause.** `pg_depend` had no row from a trigger to its table, so the dump did not order the trigger after the table's data.

**Fix.** It has that row.

**Cost.** None. Earlier dumps keep the defect.

**Test.** `test_a_dumped_trigger_depends_on_its_table`.
