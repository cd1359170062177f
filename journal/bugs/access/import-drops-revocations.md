# An import opened what the source had revoked

**Symptom.** In the copy, a role without grants called a revoked `SECURITY DEFINER` function. `pg_dump --no-privileges` drops `REVOKE` too.

**Other cases.** `PUBLIC` also starts with `USAGE` on `public` and on types, `CONNECT` and `TEMPORARY`, the system catalogs and functions, and `EXECUTE` on future routines.
And a `SECURITY DEFINER` routine of an unprivileged owner gained everything, because the copy has one owner.

**Fix.** The import asks the source which of those `PUBLIC` lacks, and revokes them. A failure closes instead of opening: a schema's routines are revoked together and granted singly, and
a revocation that is skipped takes `CONNECT` from `PUBLIC`.

**Rejected.** Running the dump's ACL sections: they name roles that the copy lacks, a section fails as a whole, and the database's own privileges are not there. Copying the roles: only a superuser can read
their passwords. Refusing a source with a revoked system function even under `--skip-unsupported`: the only way forward would be to loosen the source.

**Missed at first.** An independent test found two more: a revoked `USAGE` on a language, and an owner that has revoked its own privileges on a table, which also binds its routines.
A routine of an unrestricted owner still gains what only the copy's owner can do, such as `CREATE ROLE`. Stopping at that would stop at nearly every `SECURITY DEFINER` routine, so the manual states it.

**Functions of extensions.** The import did copy these revocations, but nothing enforced them: routines are authorized when they are compiled, and the binder replaces a native one with its built-in
implementation. The binder now authorizes it, at no cost per execution, since plans are cached per role. A table's compiled checks, generated columns, indexes and trigger conditions are shared by all roles, so a check there would
apply only to the first role that uses the table. They are authorized when they are defined, which closes temporary tables as a way around. A view or default needs no `USAGE` on the extension's schema, as in PostgreSQL.
Enforcement exposed that the import's revocation of a whole schema includes the extensions' functions. The target lists them for the new grants, because a grant on one that Tusker lacks would stop the import.

**System schemas in a dump.** `pg_dump` skips `information_schema`, and compares `pg_catalog` with `pg_init_privs`, which is empty in Tusker. Filling that table would fix only the latter, so `db dump` appends both.

**Tests.** `test_extension_functions_keep_their_privileges_in_the_copy`, `test_extension_function_needs_execute`, `test_dump_keeps_the_privileges_of_system_schemas_and_extensions`, `test_a_role_without_grants_can_do_the_same_in_the_copy` and `test_a_restriction_that_cannot_be_copied_opens_nothing`.
