# The log of slow statements had passwords

Found by the independent test of clients and roles: with `log_min_duration_statement`, `CREATE USER ... PASSWORD` was logged as written.

**Fix.** A statement whose text may create or alter a role with a password is logged as a placeholder. Masking only the literal would miss
a `DO` block that builds the statement from a variable.

**Cost.** Some other statements with the same words, such as `CREATE TABLE users (password text)`, lose their text in that log.

**Test.** `test_slow_statement_log_has_no_password`.
