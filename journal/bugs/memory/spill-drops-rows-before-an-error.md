# A spill dropped the rows before an error

Found by the independent test of paused readers.

**Symptom.** If a query failed at a late row while its client had paused and memory was short, the client got the error without the rows before it. PostgreSQL sends them, and so did Tusker with enough memory.

**Cause.** The spill kept an error only for rows that the client had not asked for. `COPY TO`, and a query that computes its whole result before it may send any, kept none.

**Fix.** All three keep the error behind the stored rows. A cancel request, a timeout and the error of a modification still end the statement at once.

**Cost.** The failed transaction keeps its locks until its client has read those rows, as in PostgreSQL.

**Test.** `test_spilled_rows_precede_the_error_of_a_later_row`.
