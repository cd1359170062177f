# After an upgrade, an index with a constant of type `name` missed rows

Found by the independent test of the operator's tools.

- **Symptom.** A unique index of ce991b7 on `lower(coalesce(login, 'guest'::name))` missed `'Émile'`, and admitted a duplicate.
- **Cause.** Such a constant, like a record's field, now keeps its "C" collation. Only indexes that call a routine counted as outdated.
- **Fix.** These indexes are outdated too, and are rebuilt. Until then, writers compute the earlier keys. No attempt failed.
- **Cost.** Each locks its table once. Planning parses the index expressions of earlier releases. Not measured.
- **Test.** `test_indexes_with_name_constants_or_record_fields_are_rebuilt`, on data that ce991b7 wrote.
