# `commit()` returned normally for a transaction that was not saved

Found by the independent test of clients and connectors. 0.1.0 had neither case.

- **Symptom.** Under overload with a `statement_timeout`, about 3% of psycopg's transactions with an abandoned savepoint were rolled back without an error. So was each one whose compute crashed inside the savepoint.
- **Cause.** Drivers ignore the errors of `ROLLBACK TO` and `RELEASE`, which fail in PostgreSQL only on a dead connection. `RELEASE` expired in the queue like a query. After a crash, any error counted as the report of
  the loss. `COMMIT` then answered the tag `ROLLBACK`.
- **Fix.** Statements that cannot fail in PostgreSQL run although their request has expired, and have no timeout. `LostBlock` records why the server has failed a block, and its `COMMIT` is then an error: after a crash,
  after discarded replies, and after any failure of such a statement by the server. A timeout of an ordinary statement still leads to the tag, as in PostgreSQL.
- **More of the kind,** from the independent test of drivers. JDBC's `autosave` committed half a transaction, because a timeout or cancel hit the `SAVEPOINT` before a statement, and the driver then rolled back to the
  previous one. The failure now passes over it. `CLOSE` lost Django's transactions, and `DEALLOCATE` and asyncpg's reset raised errors for saved writes. Rails stayed in a failed block after `SET TRANSACTION`. TypeORM
  keeps its savepoint depth after a failed `ROLLBACK TO`, and returned the connection to its pool in the block, so a second one ends the session. `COMMIT` timed out in a deferred check.
- **Missed first,** and found by the independent test of this fix: psqlODBC sends `RELEASE s; SAVEPOINT s;` in one string with each statement, so a refused string had JDBC's effect, in a fifth of its transactions under
  overload. Those statements now run before the error. If the server has to skip a `SAVEPOINT` whose name is in use, the whole block is lost.
- **Wrong first.** The `COMMIT` got 08007 after every 08007 in its block. The simulation showed that for a block that no request could have ended. Only a skipped `COMMIT` leaves the outcome unknown. And an
  Execute of `ROLLBACK TO` that lacked a quorum was not recognized, because it closes its own portal first.
- **Cost.** An overloaded compute runs these statements instead of shedding them.
- **Tests.** `RefusedStringKeepsTheWorkBeforeItsSavepoint`, `SkippedSavepointOfAUsedNameLosesTheBlock`, `test_cleanup_statements_do_not_expire`, `tests/clients/test_nested_transactions.py`, `test_commit_of_a_block_whose_cleanup_was_discarded_is_an_error`, and the mutation `commit_lost_block_silently`.
