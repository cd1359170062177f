# After Ctrl-C, the next `db dump` succeeded with a corrupt file

**Found by** the independent test of backups. The file restored 0 of 2,000,000 rows.

**Cause.** `pg_dump` was started like a daemon, in a session of its own. It survived the signal, and went on writing to `FILE.partial`, which the next command opened too.

**Fix.** `pg_dump` stays in the command's process group and writes to a pipe, so only the command writes the file, under a name of its own. A signal is passed on to `pg_dump`, and the command then removes its file.
The import's `pg_dump` runs the same way. The only other child is a local cluster's daemon.

**Rejected.** A lock on the fixed name: a command that has opened the file just before another renames it would truncate the finished dump.

**Cost.** The script passes through a pipe. Not timed.

**Tests.** `test_an_interrupted_dump_leaves_no_process_or_file`, `test_a_killed_dump_cannot_write_to_the_next_one`.
