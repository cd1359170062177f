# `db dump` showed the owner's password in the process list

**Found by** the independent test of backups.

**Cause.** The whole URL was an argument of `pg_dump`. The import passed its source's URL in the same way.

**Fix.** libpq parses the URL, and the password goes into the child's environment, which only its own user can read. It costs nothing.

**Test.** `test_an_interrupted_dump_leaves_no_process_or_file` reads the child's command line.
