# Upserts in one order can deadlock after a rerun

Found while looking for other instances of [the deadlock of ordered writers](ordered-writers-deadlock.md). It is older than that fix.

- **Symptom.** At the default level, one of two `INSERT ... SELECT ... ORDER BY ... ON CONFLICT DO UPDATE` statements gets 40P01.
- **Cause.** Only its version reserves an inserted key. A rerun undoes that, but keeps the locks of later rows. The other statement inserts the key and waits for such a row.
- **Fix.** As for [conditional updates](conditional-updates-deadlock.md).
- **Rejected.** Locking the keys that a rerun frees, in every unique index. Every insert would have to check for such a lock.
- **Test.** `tests/isolation/test_ordered_inserts.py`.
