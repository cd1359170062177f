# `CREATE OR REPLACE` duplicated a temporary function

Found by the independent test of the SQL fixes.

- **Symptom.** After a second `CREATE OR REPLACE FUNCTION pg_temp.f`, every call failed with 42725.
- **Cause.** The existing routine was searched through a path of one schema, and a search through a path skips temporary schemas.
- **Fix.** It is searched by the schema's name. It costs nothing.
- **Test.** `tests/differential/scripts/temporary_functions.sql`.
