# `db import` dropped some defaults, and rewrote strings

**Found by** the review of the import's settings.

**Symptoms.** The copy lacked `default_transaction_read_only`, `default_transaction_deferrable`, and server-wide custom settings that no schema object named. A line
`SET search_path = "$user"` inside a string of a routine or view was changed.

**Causes.** The first would have made the trial's own session read-only, so both were left out. `pg_settings` does not list custom settings. The replacement worked on lines.

**Fix.** The trial's session turns the default off for itself, and the command says when the copy is read-only. Custom names also come from `pg_file_settings`, the server's command
line and the URL's options. PostgreSQL shows the first two only to privileged users; for others the command prints a note. `"$user"` is replaced only in the default and in a routine's
own `SET` clause, outside quotes.

**Cost.** Three more queries on the source. Not measured.

**Test.** The last three tests of `test_import_fidelity.py`.
