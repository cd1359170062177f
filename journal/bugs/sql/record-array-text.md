# The text of a constant array of records kept its first plan's settings

**Found by** a suspicion in the README's known issues, and confirmed by a comparison with PostgreSQL 15.

**Symptom.** A prepared `ARRAY[ROW(timestamptz)]::text` ignored a later `SET TimeZone`. Intervals and floats ignored their settings too.

**Cause.** `FindCast` calls the cast of a record to a string stable, but that of an array of records immutable, so the planner folded it. For the same reason, indexes and generated
columns accepted it.

**Fix.** The planner does not fold it, and a new index or generated column with it is refused with 42P17, as in PostgreSQL.

**Rejected.** Marking the cast stable: a table of an earlier release with such an index or column would refuse every write. Those definitions, and their dumps, keep working with
the writing session's settings. That was checked on a generated column, two indexes and a view that ce991b7 had stored, with writes, a rename, a rewrite and `tusker_check`.

**Cost.** Each execution formats the constant. Not measured.

**Test.** `tests/differential/scripts/record_array_text.sql`. `tests/integration/sql/test_earlier_definitions.py` guards the earlier definitions.
