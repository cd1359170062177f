# Invalid clauses were accepted

Found by the comparison with PostgreSQL: unknown options of `VACUUM` and `REINDEX`, `CLUSTER ON` a missing index, `OWNER TO public` and
invalid storage hints all reported success.

**Cause.** A clause without an effect here was dropped unread. `PUBLIC` has no name in the parse tree, and so read as `CURRENT_USER`.

**Fix.** Such clauses are validated as in PostgreSQL, in `parser/convert_maintenance.cc` and `ddl/storage_options.cc`.

`ON CONFLICT` likewise ignored a key's collation and operator class. They must now match the index, whose descriptor has a new field for
the collation, which dumps keep too. An index from an earlier release matches any collation.

**Cost.** A script with such a mistake now fails. **Test.** `tests/differential/scripts/invalid_options.sql`.
