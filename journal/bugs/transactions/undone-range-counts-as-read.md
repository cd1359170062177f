# 40001 after a bulk write is rolled back to a savepoint (open)

Found by the independent test of the core.

- **Symptom.** After 1,000 inserts were rolled back, an increment got 40001 because another session had appended a row. With 30 inserts it succeeded. ce991b7 has it too.
- **Cause.** A successful insert tells the client that its key was free, so its undo counts as a read. The undo record of a range has only the first key, so the read reaches the end of the tree.
- **Not fixed.** No fix was tried. The undo would have to report the last key that it removed.
- **Test.** `tests/known_issues/test_needless_conflicts.py`, expected to fail.
