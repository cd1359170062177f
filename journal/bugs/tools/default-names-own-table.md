# A dump does not restore if a default names its own table (open)

**Found by** the independent test of the operator's tools. After `ALTER TABLE t ADD source regclass DEFAULT 't'`, the dump succeeds, and its `CREATE TABLE` fails in Tusker with 42P01. PostgreSQL 15 loads it. 0.2.0 has it too.

**Cause, inferred.** `CREATE TABLE` binds its defaults before the table is in the catalog.

No fix was attempted, and there is no test. To restore such a dump, move the default into an `ALTER TABLE`.
