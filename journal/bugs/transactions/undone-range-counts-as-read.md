# 40001 after a bulk write is rolled back to a savepoint

Found by the independent test of the core.

- **Symptom.** After 1,000 inserts were rolled back, an increment got 40001 because another session had appended a row. With 30 inserts it succeeded. ce991b7 has it too.
- **Cause.** A successful insert tells the client that its key was free, so its undo counts as a read. The undo record of a range has only the first key, so the read reaches the end of the tree.
- **Fix.** The undo reports the last key that it removed, and the read ends there.
- **Limit.** Another session's key between two undone ones still counts. The read set holds 8 KiB, so it would merge single keys into the same range.
- **Test.** `tests/isolation/test_needless_conflicts.py`.
