# `excluded` of a generated column stored other bytes

**Found by** the independent test of clients. `ON CONFLICT DO UPDATE SET pending_email = excluded.email_key` committed a mix of the old and the new address.

**Cause.** The proposed row's generated values were in the row writer's arena. The update resets that arena to compute the existing row's, before it encodes the row.

**Fix.** `excluded` gets copies of them.

**Cost.** One copy for each generated column of a conflicting row. Not measured.

**Test.** The last statements of `generated_columns.sql`.

**Search for others.** An ASan build in which an arena's reset freed every block ran the differential and SQL tests without a report. That build is not kept: each row then makes a reservation,
and the test that fails each allocation in turn took over six minutes.
