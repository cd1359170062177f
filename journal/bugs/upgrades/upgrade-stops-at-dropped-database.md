# `tusker upgrade` stopped when one database was dropped meanwhile

**Found by** the independent test of the operator's tools. The other computes stayed outdated.

**Cause.** The first refusal ended the command.

**Fix.** It skips a database that is gone, goes on after any other failure, and reports those at the end. It costs one listing for each failure.

**Test.** `test_a_database_that_is_dropped_meanwhile_is_skipped`.
