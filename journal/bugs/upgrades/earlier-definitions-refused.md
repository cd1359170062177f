# Stricter input rules broke stored definitions

Found by the independent test of upgrades, before the rules were released.

**Symptoms.** A check or default of ce991b7 with `'P+30D'` failed every `INSERT` and `pg_dump`. A time with a zone's name and no date would have too.
A dump with a `BEFORE` trigger whose condition reads a generated column of `NEW` did not restore.

**Cause.** The catalog keeps a literal as it was typed, and each use parses it again. A restore runs `CREATE TRIGGER` again.

**Fix.** Both spellings are accepted in stored text. They and the trigger are also accepted while `check_function_bodies` is off, as in a restore. Other
statements still get PostgreSQL's errors. The other new errors concern clauses that are not stored, or are not in a dump.

**Cost.** None.

**Test.** `tests/integration/sql/test_earlier_definitions.py`.
