# Invalid clauses were accepted

Found by the comparison with PostgreSQL: unknown options of `VACUUM` and `REINDEX`, `CLUSTER ON` a missing index, `OWNER TO public` and
invalid storage hints all reported success.

**Cause.** A clause without an effect here was dropped unread. `PUBLIC` has no name in the parse tree, and so read as `CURRENT_USER`.

**Fix.** Such clauses are validated as in PostgreSQL, in `parser/convert_maintenance.cc` and `ddl/storage_options.cc`.

**Cost.** A script with such a mistake now fails. **Test.** `tests/differential/scripts/invalid_options.sql`.
