# A `refcursor` variable does not reach a session's cursor

A lead of the independent test of cursors. It is open.

- **Symptom.** After `DECLARE numbers CURSOR`, a routine's `FETCH` through a `refcursor` with the value `'numbers'` fails with 34000. PostgreSQL fetches. No answer is wrong.
- **Cause.** A PL/pgSQL cursor belongs to its variable, and is no portal. The variable's value is not read.
- **Why it is open.** Routines have no access to portals at all: `EXECUTE 'FETCH ...'` and `refcursor` parameters get 0A000. A fetch would have to run one portal inside another's statement, and a rerun would have to undo it. That is a feature.
- **Test.** `test_routine_fetches_from_a_cursor_of_its_session` is the expected failure.
