# COPY with `HEADER` lost a row after a blank first line

Found by an independent reading of the COPY code.

- **Symptom.** With a blank first line, the first row was taken for the header. PostgreSQL takes the blank line for it.
- **Cause.** Blank lines were skipped before the header was looked for.
- **Fix.** After a blank first line, the next one is the header only if it names the columns, or with `HEADER MATCH`.
- **Cost.** A header with other names after a blank line is now read as a row, as in PostgreSQL.
- **Test.** `test_blank_first_line_loses_no_row` in `tests/integration/protocol/test_copy_endings.py`.

The same reading found two missing features that were reported as unknown names, and now give 0A000: `t.f` for `f(t)`, and PostgreSQL's built-in trigger functions.
`tests/integration/protocol/test_session_statements.py` covers them.
