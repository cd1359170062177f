# Rows that were computed ahead had the last row's time zone

Found by the independent test of the fix in `bug-large-output-prevents-rerun.md`, which caused it.

- **Symptom.** If a routine changed `TimeZone` for each row, the rows after the first 64 KiB were printed in the zone of the last one.
- **Cause.** They were spilled as values, and formatted after the query's end.
- **Fix.** A buffered row of a volatile query records the time zone, `extra_float_digits` and `IntervalStyle`, and is sent with those.
- **Not covered.** Enum labels and `regclass` names are looked up at the time of sending: `tests/known_issues/test_spilled_names.py`.
- **Cost.** 24 bytes for each such row. Speed was not measured.
- **Test.** `test_each_row_has_the_time_zone_of_its_computation`.
