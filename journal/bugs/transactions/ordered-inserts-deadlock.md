# Upserts in one order can deadlock after a rerun (open)

Found while looking for other instances of [the deadlock of ordered writers](ordered-writers-deadlock.md). It is older than that fix.

- **Symptom.** At the default level, one of two `INSERT ... SELECT ... ORDER BY ... ON CONFLICT DO UPDATE` statements gets 40P01.
- **Cause.** Only its version reserves an inserted key. A rerun undoes that, but keeps the locks of later rows. The other statement inserts the key and waits for such a row.
- **Fix.** None was attempted. The rerun would have to lock the keys that it frees, in every unique index, and every insert would have to check for such a lock.
- **Test.** `tests/known_issues/test_ordered_inserts.py`, expected to fail.
