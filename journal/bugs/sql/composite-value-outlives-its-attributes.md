# A composite value outlived its attributes

**Found by** a comparison with PostgreSQL 15, before the release of composite types.

**Symptom.** A routine kept a `price[]` in a variable across `ALTER TYPE price DROP ATTRIBUTE tax`, and inserted it. The table then held a value with the earlier fields, and
`(costs[1]).amount` returned the tax. With fields of different types, every later read of that field failed.

**Cause.** `ALTER TYPE` rewrites tables, but not variables. Only variables of the row type itself were recognized as outdated, and a field's selection compared its type but not its name.

**Fix.** Every row write compares its composite values with their types, at any depth. A field's selection compares the name too. Both fail with 42804, where PostgreSQL adapts the value.

**Test.** `test_a_value_from_before_a_type_change_is_neither_stored_nor_misread` in `tests/integration/sql/test_column_types.py`.
