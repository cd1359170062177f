# A write from a locking subquery got 40001 after nine conflicts

Found by the independent test of the fix for a rerun's row locks.

- **Symptom.** `WITH l AS (SELECT ... LIMIT 3000 FOR UPDATE) UPDATE ... FROM l`, and likewise a `DELETE` or an `INSERT`, failed after it had waited for 20 other writers in turn.
- **Cause.** Each conflict of a long write counted as one of its eight lock passes, although none had run: an `INSERT` has no pass, and the subquery's next conflict interrupted the others'.
- **Fix.** A request that repeats an unfinished one is not counted, until the statement has repeated ten million writes.
- **That was not enough.** Such a statement ran once for each conflict. An `INSERT` of 300,000 rows beside 8 busy writers still reached the limit, and held its
  locks for 17 to 19 s instead of about 1 s before its 40001 (three runs each).
- **Second fix.** A lock pass is a mode of the attempt, in which every `LockRow` takes the lock and returns the snapshot's version. So a subquery's conflict does not interrupt it. An `INSERT` runs one by
  reading the rest of its input without writing, which respects a `LIMIT` above the locking clause.
  With 20 conflicts it runs 4 times instead of 21. Beside 8 writers on an overloaded machine, 300,000 rows took 2.7, 3.6 and 3.8 s. One run of the old code took 5.4 s there, without its 40001.
- **Test.** `test_write_from_a_locking_subquery_succeeds_after_many_conflicts`. Its `INSERT` fails without the fix.
  `test_insert_from_a_locking_subquery_runs_a_lock_pass` counts the runs.
