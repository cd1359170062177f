# COPY's line number made pgloader drop rows

- **Symptom.** With one bad row and a line break in an earlier value, pgloader loaded 0 of 100 rows and exited with 0.
- **Cause.** It takes the error's line number as an index into its batch. We counted the lines of the file, and PostgreSQL counts rows in the text format.
- **Fix.** The number is PostgreSQL's in every format. In CSV that is the line on which the record ends, without the LFs inside the first record. Only an unterminated quote still names its record's first line, where PostgreSQL names the end of the data.
- **Test.** `test_copy.py` compares 30 combinations of format, line ending and error with PostgreSQL.
