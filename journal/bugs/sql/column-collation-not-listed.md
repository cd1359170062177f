# `information_schema` hid a column's collation, and TypeORM dropped the column

**Found by** the independent test of clients.

**Symptom.** With `synchronize`, TypeORM altered an unchanged `varchar(40) COLLATE "C"` column at its second start, and dropped and added it at the third. The values were lost.

**Cause.** The three collation columns of `information_schema.columns` were always null. So was `interval_type`, and `pg_index.indcollation` was always the type's default.

**Fix.** They have PostgreSQL's values.

**Cost.** None.

**Test.** `tests/differential/scripts/column_collations.sql`.
