# With pg_temp first in the search path, new tables were permanent

Found by the independent test of clients and roles.

**Symptom.** After `SET search_path = pg_temp, public`, `CREATE TABLE IF NOT EXISTS seat` found the real table, and the script's `DELETE`
emptied it.

**Cause.** The resolved path has the temporary schema first whether or not the setting names it, so creation always skipped it.

**Fix.** Creation and `current_schema()` ask whether the setting itself names it first. The privilege to create is checked for the schema
that was chosen, not for the statement's spelling.

**Cost.** None. **Test.** `tests/differential/scripts/temporary_privileges.sql`.
