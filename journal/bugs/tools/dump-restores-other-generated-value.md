# A dump restored another generated value without an error

**Found by** the second independent test of [the dump's deferred evaluation](dump-evaluates-routines-again.md).

**Symptom.** A generated column's routine returned the row's stored price, or else the current one. After a change of the price, `(1, 10)` was restored as `(1, 20)`, and both the dump and the script exited with 0.

**Cause.** The verification shows that the stored values are one fixed point of the routine. The script found another, and had nothing to compare it with, since `pg_dump` omits generated values.

**Fix.** The script computes a digest of each such table, and fails at its end if the ordinary columns equal the source's and the generated ones do not.

**Rejected.** One unconditional digest. It cannot come from `pg_dump`'s snapshot, so every dump under load would fail to load. The command reads it before and after `pg_dump`, and uses it only if both agree.

**Cost.** Two scans of each table whose generated column calls a routine in the dump, and one in the restore. Not measured.

**Test.** `test_a_script_fails_only_if_it_computes_other_generated_values`.

**What remains.** A table whose rows change while the dump runs is not compared. The script cannot restore the original value, because neither server lets it write a generated column.
