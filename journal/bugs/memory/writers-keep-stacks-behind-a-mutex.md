# Writers behind a mutex took every stack while the log was full

Found by `test_reads_go_on_while_writers_wait_for_the_quorum`, which failed in 2 of 21 runs, and also on the code without the other fixes of memory.

**Symptom.** With the quorum paused, a read got no reply. `db sessions` showed it waiting for a worker, and the writers mostly as `IPC:Other`.

**Cause.** Only writers that wait for the log itself count toward the limit beyond which the next are undone. One that reserved a sequence's values, row ids or transaction ids waited for the log with that mutex held, and all others parked behind it uncounted.

**Fix.** If the log is full, they pass its admission before they take such a mutex. A commit passes it before the mutex that orders validated commits. That test then passed 30 of 30 runs.

**Test.** `test_reads_go_on_while_writers_wait_behind_a_sequence`.
