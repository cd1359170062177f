# Indexes and checks of 0.1.0 disagreed with today's functions

Found by the independent test of backups and upgrades.

- **Symptoms.** After an upgrade, a query through an index on a regular expression or on `AT TIME ZONE 'MSK'` missed rows. A table with
  `CHECK (name ~ '[\w-.]')` refused every insert.
- **Cause.** Those functions were corrected to PostgreSQL's results, and the entries that 0.1.0 had computed stayed. Its pattern library took a dash
  after a class for itself, which PostgreSQL refuses.
- **Fix.** An index records that the current functions built it. In a database that 0.1.0 created, the planner does not read an index without that mark
  if it calls a changed function, and the compute runs `REINDEX` on it after its start. An index whose rows cannot be indexed any more, such as new
  duplicates, stays unread, with a warning in the log. Those databases keep the old meaning of the dash, and the other
  syntax that only that library accepted: `\x{41}`, named groups, flags inside a pattern, `[:^alpha:]`, counts up to 1,000, an unclosed brace and a repeated anchor.
- **Rejected.** Rebuilding before the database serves would stop a rolling upgrade for as long as the largest index takes. Verifying first
  needs a second way to set the mark.
- **Cost.** Each such index is rebuilt once, and its table is locked meanwhile. That includes indexes that the second release built in those databases.
  Not measured. `Index` has one more stored field.
- **Not covered.** Stored generated columns keep their values.
- **Test.** `tests/formats/test_stored_definitions.py`, on data that both releases wrote.
