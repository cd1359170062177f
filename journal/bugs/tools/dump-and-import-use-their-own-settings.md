# Dumps and imports evaluated constraints and indexes under the tool's settings

**Found by** the independent test of backups.

**Symptoms.** An import from a source in New York built an index on a wrapper of `timestamptz::date` in UTC, so queries missed rows and a unique index admitted duplicates.
The dump of a database with a default time zone failed its own `CHECK` when restored. A dump omitted the connection limit, took its isolation level from `PGOPTIONS`, and failed on a table with `FORCE ROW LEVEL SECURITY`.

**Cause.** Both tools applied the defaults last, and read them in a session that the operator's environment had changed.

**Fix.** One list names the settings that an expression can depend on and that do not change how the dumped values are read. The import puts `SET LOCAL` statements for them before each `COPY`, index and constraint,
and still compares the rows under its canonical settings. The dump writes them after `pg_dump`'s header. Both ignore `PGOPTIONS`, `PGTZ` and the like. For `FORCE`, the dump creates a role with `BYPASSRLS` and drops it afterwards.

**What failed.** With the default `search_path` for the whole script, a view's call of `format('%s', 1)` came back bound to a user's later `format(text, int)`. The first guard compared names in `pg_proc`, which lacks the built-in functions.
The dump now tries each routine's name and argument types in `pg_catalog`, and keeps the empty path if one resolves.

The independent test of this fix broke that guard with a default argument, and found that the import had none. Now no definition before the rows gets the default path.
The import creates each index under the empty path first, and fails if a second attempt under the source's gives another definition than the trial had. `PGPASSWORD` also lost to the password of a `PGSERVICE`, whose parameters are now resolved first.

**What remains.** A source whose index has an SQL function that names an object without its schema still fails the import, with that error: PostgreSQL inlines it when it plans the read.

**Cost.** One more connection, and one statement for each routine, in a dump.

**Tests.** `tests/integration/tools/test_dump_command.py`, and `test_rows_and_indexes_are_created_under_the_defaults`.
