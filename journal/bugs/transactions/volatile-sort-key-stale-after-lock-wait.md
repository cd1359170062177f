# A volatile sort key was stale after a lock wait

- **Symptom.** At `READ COMMITTED`, `SELECT price, add_fee(price) ... ORDER BY 2 FOR UPDATE` waited for an update, and returned the new price with the old total.
- **Cause.** Rows are locked above the sort. Other outputs are computed again above the lock, but a volatile key was kept, so that `ORDER BY random()` returns the sorted values.
- **Fix.** The lock's node computes those keys again, only for a row that has changed and still matches. PostgreSQL 18 returns the same values.
- **Rejected.** Always computing them again would call `nextval` twice for each row, and return other values than were sorted.
- **Cost.** The locked version's columns that such a key uses are always loaded. Not measured.
- **Test.** `tests/isolation/test_volatile_sort_keys.py`.
