# Updates of a few hundred ascending keys deadlocked

Found by the independent test of the fix that releases an undone run's spilled locks, which caused it.

- **Symptom.** Four sessions that updated 451 consecutive keys got 40P01 in a few of every thousand statements.
- **Cause.** A rerun now moves the locks that it claims again to the head of its list. There a write found them, and let its row version stand for them. A second rerun undid those
  versions, and so freed the first rows while it kept later ones.
- **Fix.** Such a lock was spilled instead, until [the fix for larger statements](ordered-writers-deadlock.md) covered this case too.
- **Cost.** The load ran about as many statements before and after, on a busy machine.
- **Test.** `tests/isolation/test_repeated_reruns.py`.
