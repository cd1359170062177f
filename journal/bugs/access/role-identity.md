# Sessions knew their role by name, and temporary tables had no owner

Found by the independent test of clients and roles.

**Symptoms.** The session of a dropped or renamed role became the next role of that name, and could set its password. The caller of a
`SECURITY DEFINER` function could read the temporary table that the function had filled.

**Cause.** The settings held names, which each check looked up. Every role of a session had every privilege in its temporary schema.

**Fix.** The settings hold the OIDs of both roles, and plans are shared by OID. A session from an older compute gets its OIDs when it
arrives. A temporary relation records the role that created it.

Storing that role as `relowner` was rejected: `pg_dump` fails on any relation whose owner has been dropped, so `DROP ROLE` would have to
be refused while a session of the role has a temporary table.

**Cost.** One appended field in a table's descriptor, and two entries in a session's image. Older releases ignore both.

A temporary table that ce991b7 created has no recorded creator, and at first stayed open to every role of its session. Now only the database's owner has
privileges on it. Giving it to the login role was rejected: that is the caller from which a `SECURITY DEFINER` function's table must be kept.

**Tests.** `tests/integration/sql/test_authorization.py`, `tests/differential/scripts/temporary_privileges.sql`,
`tests/upgrade/test_role_upgrade.py`.
