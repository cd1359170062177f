# An upgrade missed indexes that reach a changed type indirectly

Found by the independent test of the operator's tools.

- **Symptom.** After an upgrade from 0.2.0, 5 of 34 unique indexes on routines missed rows and accepted duplicates. Another refused every write with 55000.
- **Cause.** The search for changed routines did not follow a parameter's default or a name with a quotation mark, and looked for `"char"` only in the body's text. The earlier rules did not reproduce the key of an empty `"char"`.
- **Fix.** It follows both. A `"char"` as a parameter or result counts, and so does a table with a `"char"` or `name[]` column that the routine names or has as a row type, and a `%TYPE` beside `pg_`.
  Under the earlier rules, the cast to `bpchar` goes through `text`, and a `%TYPE` of a `name[]` has the default collation.
- **What remains.** A PL/pgSQL assignment converts an empty `"char"` by the current rule, so such an index needs `REINDEX`, which its writers' 55000 says.
- **Cost.** Those indexes are compared with their tables.
- **Test.** `test_indexes_that_reach_a_changed_type_indirectly_refuse_duplicates`.
