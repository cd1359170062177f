# The archive's lag restarted at 0 whenever another node took over

**Found by** the independent test of the operator's tools.

**Symptom.** On a full archive, the archiving node changed every 26 s. Each change reset `archive_lag_seconds`, cleared `archive_error`, and so restarted `TuskerArchiveBehind`.

**Cause.** An archiver counted from its own start. A node that did not answer had no lag either.

**Fix.** Each task carries the last reported lag and error, from which a new archiver continues. The controller counts on while a node is silent.

**Cost.** Two fields in each task.

**Test.** `test_the_lag_continues_when_another_node_takes_over`.
