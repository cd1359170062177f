# Long statements that wait to be prepared delay others (open)

Found by the independent test of the fix that makes Parse wait for a migration, which introduced it.

- **Symptom.** At a `max_units` of 1 or 4, with 100 different statements of 30 KB behind a migration, an unrelated statement of that length waited up to 28 s instead of 0.5 s.
  Identical texts, texts of 12 KB and a `max_units` of 64 did not stall.
- **Likely cause.** A waiting Parse stays in the input, and keeps the admission of its message.
- **Not fixed.** No fix was tried. The wait stays, because without it the statement stored wrong values.
- **Test.** `tests/known_issues/test_long_parse_waits.py`, expected to fail.
