# A saved write got 40001 or 58000

Found by the independent test of clients, and by the independent history check.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An autocommit statement behind a pipelined `COMMIT` got 40001 after a crash. | An absent transaction entry means "none", and early replies concatenated their records. The copy kept the block. | `MergeStateChanges` ends the earlier entry. |
| The Sync behind a flushed `COMMIT` got 58000, or a second error. | Discarded output counted each ReadyForQuery as a whole request. | That Sync's reply leaves by itself. |
| The Sync behind a flushed `CALL` that had committed got 40001 after a crash. | The image did not say that the request had committed. | It does, and the error is 08007. |
| Caused by the fix of the silent `COMMIT`, and found by its independent test: after a saved `BEGIN; ...; COMMIT` got 08007, a `COMMIT` of the failed block got 40001. | The block was marked before its `BEGIN` had opened it. | It is marked after the request. |
| Found by reading: a held 08007, also that of a resumption, could be replaced by 58000. | Only a commit of this compute chose the code. | An 08007 counts as a commit. If the replies of a resumption expire, the session ends. |

- **Rejected.** Keeping a leading ReadyForQuery when output is discarded: the Sync may have committed a `SET` that the discard undoes.
- **Cost.** One more turn for a pipeline that is cut just before a Sync.
- **Tests.** `test_write_behind_an_answered_commit_does_not_get_40001`, `test_request_that_has_committed_does_not_get_40001_at_its_sync`, `test_sync_of_an_answered_request_does_not_fail`, and the mutation
  `concatenate_state_changes`. The last row has no test on the real programs.
