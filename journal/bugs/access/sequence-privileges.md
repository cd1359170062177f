# Sequence functions skipped privilege checks

Found by the independent test of clients and roles.

**Symptoms.** `lastval()` showed a value that a `SECURITY DEFINER` function had drawn. `nextval` ignored the schema's `USAGE`, and worked on
an identity's sequence with `INSERT` on its table. An insert through a view and `SET id = DEFAULT` were wrongly refused.

**Cause.** `INSERT` on the table stood in for the exemption of identity columns, and the other two checks were missing.

**Fix.** An identity's default draws its value without a check, and every other call is checked. Turning a name into a `regclass` needs
`USAGE` on its schema, except in a stored definition, which PostgreSQL has resolved beforehand.

**Cost.** A role that calls `currval` or `lastval` for an identity column needs `USAGE` on its sequence, as in PostgreSQL.

**Test.** `tests/differential/scripts/sequence_privileges.sql`.
