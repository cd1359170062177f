# A function in a rewrite saw its table as empty

Found by the independent test of the SQL fixes.

**Symptom.** `ALTER TABLE employee ALTER manager TYPE int USING find_id(manager)`, where the function reads `employee`, set every value to NULL. A volatile
default of a new column saw no rows either.

**Cause.** The catalog had the new, empty trees while the expressions ran.

**Fix.** During the conversion, the catalog has the old trees and types, and the new column as NULL. A write to the table would then be lost, as it is in
PostgreSQL, so it fails with 55006. Refusing reads too would have refused defaults that look for an unused code.

**Cost.** Two more copies of the descriptor. Not measured.

**Tests.** `tests/differential/scripts/rewrites_with_functions.sql` and `tests/integration/sql/test_statement_consistency.py`.
