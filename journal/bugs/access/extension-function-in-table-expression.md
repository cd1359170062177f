# A revoked `EXECUTE` was not enforced in a table's expressions

Found by the review of the journal for open leads.

- **Symptom.** A role's write ran an extension's function in a check, generated column, index or trigger condition.
- **Cause.** An extension's function is authorized when it is bound, and all roles share a table's compiled expressions.
- **Fix.** Those record the functions that they call, and a writer checks them before it evaluates one for a new row. A `DELETE` needs none, as in PostgreSQL.
- **Cost.** A lookup of privileges for each such expression and row, for roles other than the owner. Not measured.
- **Test.** `test_write_needs_execute_on_extension_functions_of_its_table`.
