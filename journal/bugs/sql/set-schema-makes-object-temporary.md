# `SET SCHEMA pg_temp` made a routine or a type temporary

**Found by** the independent test of clients.

**Symptom.** After `ALTER FUNCTION ... SET SCHEMA pg_temp`, `DISCARD TEMP` dropped a permanent table's generated column that used the function.

**Cause.** Only relations had the check.

**Fix.** Routines and types get the same 0A000, as in PostgreSQL.

**Cost.** None.

**Test.** `tests/differential/scripts/temporary_functions.sql`.
