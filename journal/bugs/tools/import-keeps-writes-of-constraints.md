# An import kept the rows that a constraint's routine wrote during the load

**Found by** the search for other instances of [a dump's bug](dump-evaluates-routines-again.md).

**Symptom.** With a `CHECK` whose routine logs to a larger table, `db import` exited with 0, and that table had additional rows.

**Cause.** Each table was verified right after its own copy, so before the later tables' routines ran.

**Fix.** If a constraint or generated column calls a routine, all digests are compared again after the last table, and a difference fails the import.

**Rejected.** Trusting these constraints, as a dump's script does. An import changes the server, and evaluating them shows that Tusker can run the routine and agrees with it.

**Cost.** One more read of the copy, for such schemas. Not measured.

**Test.** `test_a_constraint_that_writes_to_a_copied_table_is_refused`.
