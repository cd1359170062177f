# Rows that were computed ahead had the last row's time zone

Found by the independent test of the fix in `../transactions/large-output-prevents-rerun.md`, which caused it.

- **Symptom.** If a routine changed `TimeZone` for each row, the rows after the first 64 KiB were printed in the zone of the last one.
- **Cause.** They were spilled as values, and formatted after the query's end.
- **Fix.** A buffered row of a volatile query records the time zone, `extra_float_digits` and `IntervalStyle`, and is sent with those.
- **Names.** That first fix left enum labels and `regclass` names to be looked up at the time of sending, after a routine's rename or change of `search_path`. The row now also records
  the names of its values, including those in arrays and records. Keeping a catalog snapshot for each row instead would take unbounded memory.
- **Cost.** 40 bytes for each such row, and 13 bytes plus its length for each distinct name in it. Speed was not measured.
- **Test.** `test_each_row_has_the_time_zone_of_its_computation`, and the two like it for enum labels and object names.
