# A named statement got the 40001 of an equal unnamed one

Suspected by the independent test of the core.

- **Symptom.** After a column's type had changed, a named statement got 40001 for as long as the session's unnamed statement had the same text.
- **Cause.** A portal counted as the unnamed statement's if both pointed to one object, which equal statements share.
- **Fix.** Bind records which name it was given.
- **Test.** `test_named_statement_keeps_its_types_beside_an_equal_unnamed_one`.
