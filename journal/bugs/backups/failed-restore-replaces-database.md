# A restore in place reported a failure, and replaced the database later

**Found by** the independent test of the external interfaces.

**Symptom.** With a week of objects, the command failed after 30 s with "cannot reach the controller". 43 s later the database was replaced. `db status` timed out likewise, and 6 s of 503 failed a restore.

**Cause.** The controller planned the restore inside the request, without a bound, and went on after its client had gone. The command also gave up after 10 s without a controller while it followed a restore.

| Option | Verdict |
| --- | --- |
| Store the new database's record first, and plan afterwards | The record needs the source's settings, which are in the archive. A wrong time would no longer be the request's error, and each would leave a tombstone. |
| Plan in a job that changes nothing, and store the record only in a request that has waited for at most 15 s | Chosen. |

**Fix.** `ArchiveJobs` runs the reads. A request with an `Idempotency-Key` gets 503 with `is_in_progress`, and its repetition continues the job, also for `db status`. A job that nobody polls is cancelled.
Each read waits a minute for an outage. Once a clone or restore has been requested, the command ends only on a controller's answer.

The test of this fix found that a command which was interrupted within those 15 s still led to the restore. The handler now checks that its client is still connected before it stores the record.
It also found that a directory which is briefly unmounted was not waited for.

**Cost.** A command whose controllers never return waits until it is interrupted, and says so.

**Tests.** `test_commands_wait_for_a_slow_archive_and_report_their_outcome`, `test_a_restore_reports_no_failure_while_its_outcome_is_unknown`.
