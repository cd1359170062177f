# A schema change was authorized before its lock wait

Found by the independent test of clients and roles.

**Symptom.** A role without any grant dropped a table, and one that could truncate `staging` emptied `payment`. It named the table before
that existed, and made its own statement wait for a lock until then. `tusker_prewarm` let it lock any relation.

**Cause.** One check ran first, by name, and passed a missing name. The statement resolved the names again after each wait.

**Fix.** `authorization.cc` now decides only on the kind of statement. `SchemaChange::LockRelation` checks each relation before it requests
the lock and again once it holds it, and asks for ownership unless its caller names a privilege. Statements about roles are authorized again
under their lock. The audit of the other callers and of the `tusker_*` functions added `SELECT` for `LIKE` and `tusker_prewarm`, and
`TRUNCATE` for each table of a cascade. `tusker_check` was already the owner's, and the `tusker_*` views show no rows of tables.

**Cost.** Not measured: two lookups for each relation of a schema change.

**Tests.** `tests/integration/sql/test_authorization.py`, `tests/differential/scripts/temporary_privileges.sql`.
