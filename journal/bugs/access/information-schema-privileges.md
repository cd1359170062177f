# `information_schema` showed roles more than their privileges allow

**Found by** a review of the privilege checks.

**Symptom.** `schemata` and `routines` listed every object, the latter with its source. Any privilege on a table showed its check clauses, trigger conditions and all constraints.

**Cause.** One rule, "has any privilege on the table", stood for all views, and the two that do not list tables had none. PostgreSQL has a rule for each view.

**Fix.** Each view names the privileges that make a relation visible (`VisitVisibleTables`). Definitions of routines and conditions of triggers are null except for the owner.
`pg_catalog` is unchanged: PostgreSQL shows it to every role.

**Cost.** A role that read constraints of tables on which it has only `SELECT` no longer sees them there. Speed was not measured.

**Test.** `tests/differential/scripts/information_schema_privileges.sql`.
