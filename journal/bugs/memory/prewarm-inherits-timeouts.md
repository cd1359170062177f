# An application's `statement_timeout` canceled a schedule's prewarm

**Symptom.** With a database default of 500 ms, the first statement was canceled and the others never ran. Only the compute's log said so.

**Cause.** Each internal session had to override the defaults itself, and two of four did not. The file ran as one query string.

**Fix.** `LocalSession` itself overrides the four timeouts and the read-only default. The statements run one at a time, so each also releases its snapshot and locks when it ends. The compute keeps
each active schedule's outcome, and `db schedules` asks for it.

**Rejected.** Ignoring all defaults: the file's queries need the application's `search_path` and time zone. Storing the outcome in etcd: it describes one process's cache, and is wrong after a restart.

**Tests.** `test_schedule_prewarm.py`.
