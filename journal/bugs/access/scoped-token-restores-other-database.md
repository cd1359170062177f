# A scoped token restored any database whose id it knew

**Found by** the design review of 0.2.0, and by the independent test of backups.

**Symptom.** With a token for `venue-*`, `db restore venue-1.ID_OF_PAYROLL --to venue-2` printed a URL that read payroll's rows. An operator who pasted the wrong id got the wrong database in the same way.

**Cause.** The API authorized the text of the reference. The archive's catalog then selected the source by the id alone.

**Other instances.** A restore by an earlier name reached a database that had since been renamed out of the token's pattern, and the error for an ambiguous name listed other tenants' databases.
Every other handler looks its database up in etcd's records by the authorized name, or by name and id together, and so cannot get another.

**Fix.** The catalog's lookup cannot be called without a token, and authorizes the last name of the database that it has found. `NAME.ID` needs a name that this database has had.

**Rejected.** Hiding uncovered databases from the lookup. A name that two databases fit would then silently select the covered one, which may be the wrong one.

**Cost.** `NAME.ID` with an earlier name reads one more object.

**Test.** `tests/integration/control_plane/test_token_routes.py` sends every route with every scope and seven forms of reference. It fails if a route is missing from its tables.
