# A dump restored another generated value without an error

**Found by** the second independent test of [the dump's deferred evaluation](dump-evaluates-routines-again.md).

**Symptom.** A generated column's routine returned the row's stored price, or else the current one. After a change of the price, `(1, 10)` was restored as `(1, 20)`, and both the dump and the script exited with 0.

**Cause.** The verification shows that the stored values are one fixed point of the routine. The script found another, and had nothing to compare it with, since `pg_dump` omits generated values.

Three more symptoms had the same cause, and were known issues: the script failed if the routine raised an error for a row that came later, a running total took cubic time, and a table with a newline in its name was not loaded last.

**First fix.** The script compared a digest of each such table with the source's. The digest could not come from `pg_dump`'s snapshot, so it was read before and after, and used only if both agreed.
A table that was written during the dump thus still got another value without an error.

| Option | Verdict |
| --- | --- |
| One unconditional digest | Every dump under load would fail to load. |
| A digest of each row, before and after `pg_dump` | It misses the rows that change all the time. |
| Lock the tables until `pg_dump` has its snapshot | It stops their writers, and needs a second connection. |
| Make `pg_dump` itself read the values | Chosen. |

**Fix.** If a table has such a column, `pg_dump` runs under `tusker.dump_mode`, in which `COPY TO` appends that table's generated columns.
Under `tusker.restore_mode`, `COPY FROM` stores the owner's values for a column that calls a routine, which the owner could already get by replacing the routine. So a restore into Tusker calls no such routine, and is exact.

A `psql` variable sends the same rows to a temporary table on any other server. The script inserts whole tables while that gives the source's values, then single rows whose value is already right, then any row that raises no error.
Only after the last kind does it compute the columns again and compare them. The filter reads a `COPY` statement up to its closing quote, and compares names without their quotes.

**What failed,** on paper. `\gset` cannot stand beside the rows, since `pg_dump` now writes `\restrict`; the variables are set before its text. Inserting a row on trial and rolling it back leaves dead rows that each later call of the routine scans, so a view of the temporary table evaluates it first.
A `BEFORE` trigger sees null for a generated column and may change its inputs, so a table with triggers ignores the given values. A dump creates its triggers after the rows.

**Regressions.** The independent test of this fix found five:

| Symptom | Fix |
| --- | --- |
| A source of 0.2.0 sends no values, and the digest was gone, so its script restored another value without an error. | Such a source keeps the digest. |
| `COPY TO` used `tusker.restore_mode` too. As a database's default, it made every dump with a generated column fail to load. | A setting of its own. The command also removes any column that it does not expect. |
| `COPY TO` appended the columns of every table, so an unrelated row of 5 MB no longer fitted in one unit. | Only a table whose generated column calls a routine gets them. |
| A rename just before `pg_dump` took its snapshot gave a script that failed, or computed other values. The second digest had failed such a dump by accident. | The tables and columns are read again afterwards, and a difference fails the dump. |
| With 1,200 such tables, PostgreSQL ran out of locks in the block that dropped their temporary copies. | Each copy is created and dropped by statements of its own. |

**Cost.** A row of such a table needs the memory for its generated values too: one with 5 MB in each of two columns no longer dumps at one unit. The dump saves two scans of each such table, and its file grows by the values. PostgreSQL needs room for a temporary copy of each, and one comparison.
On a loaded machine, a running total of 12,000 rows loaded into Tusker in 0.2 s and into PostgreSQL 15 in 35 s, each measured once.

**Tests.** `test_a_generated_value_that_reads_itself_is_kept_or_fails_the_script`, `test_generated_columns_that_require_later_rows_are_restored`, `test_a_running_total_is_restored_with_a_linear_number_of_calls`,
`test_generated_columns_are_restored_under_any_name` and `test_only_the_owner_in_restore_mode_copies_values_of_a_routine`.

**What remains.** PostgreSQL lets nobody write a generated column. There the script fails for a value that no order gives, and for rows that each raise an error without the other.
Each call scans the table, because the indexes come later, so a chain takes quadratic time, and up to cubic if its links do not follow the primary key. A source of 0.2.0 or earlier has only the digest, which leaves out a table that is written during the dump.
Its script needs the temporary copies in Tusker too: a table of 222 MiB did not load under a quota of 300 MiB. Loading it directly needs the spool file again, for a routine that requires a later table, and was not tried.
