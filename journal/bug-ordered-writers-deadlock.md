# Writers in one order can deadlock after a rerun (open)

Found by the independent test of the last lock fixes. It is older than they are.

- **Symptom.** At the default level, two `UPDATE`s of ascending ranges get 40P01 if one has written over 1,024 rows and runs again.
- **Cause,** from reading. The locks of written rows are dropped, since their versions stand for them. A rerun undoes those versions, but keeps the locks of the last rows.
  A waiter takes the freed rows and waits for the last ones, and the rerun waits for it.
- **Fix.** None was attempted.
- **Test.** `tests/known_issues/test_ordered_writers.py`, expected to fail.
