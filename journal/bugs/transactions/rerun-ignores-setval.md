# A rerun's `setval` had no effect, and reported success

Found by the review of the manual against its promises.

- **Symptom.** A function set a sequence to 1000, waited for a row while another session drew 1001, and ran again with `setval(100)`. It returned 100, and the next value was 1002.
- **Cause.** A call in the place of one that others had used [never set the sequence back](../../undo-log.md#setval), so that no value is issued twice.
- **Fix.** Such a call fails with 40001, as the conflict does in PostgreSQL at this level. A rerun that repeats the same calls, or moves the sequence forward, still succeeds.
- **Rejected.** Setting it back. The others' values came from a run that never happened, so no serial order explains issuing them again.
- **Cost.** That 40001, also for a statement with over 256 calls on a sequence that another session uses meanwhile.
- **Test.** `tests/isolation/scripts/reruns.txt`.
