# The commit of a bulk load under a deferrable constraint blocked its other writers

Found by the independent test of transactions.

- **Symptom.** While 300,000 rows committed, inserts of other keys failed at their `lock_timeout`.
- **Cause.** Writers of such a constraint do not wait for each other, so [their last checks took one exclusive lock](bulk-commit-blocks-bookings.md).
- **Fix.** The lock is gone. A transaction declares itself committing, and then checks each key against the committed entries and those of other committing transactions. Of two that conflict, at least one sees the other.
  The younger withdraws, waits for the older and starts again. The older polls until the younger has committed or withdrawn, since a wait for its end could deadlock.
- **Rejected.** Letting only the later committer look. With ranges, a third transaction can remove the neighbor that hid the earlier one's entry from it.
- **Cost.** Beside another commit with deferred keys, a key takes two or three searches instead of one. Time was not measured.
- **Test.** `tests/isolation/test_deferred_commits.py`.
