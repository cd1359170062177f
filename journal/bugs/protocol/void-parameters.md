# JDBC's CallableStatement failed for every routine with an output

Found by the independent test of clients: 42883, because JDBC binds a NULL of type `void` for each output, and those took part in the choice
of the function.

**Fix.** As in PostgreSQL, a function call drops such parameters, and `CALL` infers their type.

**Cost.** None. **Test.** `tests/integration/protocol/test_void_parameters.py`.
