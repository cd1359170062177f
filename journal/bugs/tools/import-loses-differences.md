# An import differed from its source without an error

**Found by** the independent test of backups, and a review of the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A generated column had other values | The digest used `COPY table`, which omits them | It covers `SELECT *`, and the error names the column |
| `--skip-unsupported` skipped a partitioned table | Only a failing `COPY` stopped the import | A failure of any kind of table stops it |
| `"$user"` meant another schema | The copy's user is `tusker` | It is expanded in the default path and in routines |
| Custom settings were lost | `pg_settings` omits them | They come from `pg_db_role_setting`, and from the names that the schema reads |
| Backslashes were doubled | `pg_dump` follows the source's `standard_conforming_strings` | Its session turns that on |
| A first value with U+FEFF could not be copied | `COPY FROM` strips a byte order mark | The import escapes it |
| A skipped view returned a row of nulls | `pg_dump` creates a placeholder first | Both steps are removed, and the trial is repeated |
| The operator's `PGTZ` became the default time zone | libpq sends it as a setting | The import ignores it, `PGDATESTYLE` and `PGOPTIONS` |
| The import deadlocked with DDL on the source | `pg_dump` queued behind DDL that waited for the import | `--lock-wait-timeout` |
| A table that was created and truncated at the start could look empty (not reproduced) | It was not in the locked list | The snapshot is taken again |

**Cost.** Each field is hashed once more; not measured. A custom setting of `postgresql.conf` that only the application reads cannot be found.

**Test.** `tests/integration/tools/test_import_fidelity.py`.
