# Work whose COMMIT AND CHAIN had got 58000 could still be saved

Suspected by the independent test of the fix for lost blocks, and confirmed on the real programs.

- **Symptom.** A lost quorum refused a `ROLLBACK TO`, and `COMMIT AND CHAIN` then got 58000, which says that nothing was saved. A later `ROLLBACK TO` and `COMMIT` saved the work before that savepoint.
- **Cause.** To leave a failed block, the chained commit kept the old transaction, with its savepoints.
- **Fix.** It rolls that transaction back, and leaves an empty failed block.
- **Not confirmed.** The same test suspected a partial commit after 53200 for a `SAVEPOINT` whose name is in use. In three query strings and the extended protocol, `ROLLBACK TO` got 3B001, `COMMIT` got 58000, and nothing was saved.
- **Test.** `test_work_whose_chained_commit_got_58000_cannot_be_saved`.
