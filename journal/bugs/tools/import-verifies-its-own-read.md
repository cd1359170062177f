# An import reported "0 rows copied and verified"

**Found by** the independent test of applications.

**Symptom.** Through pgbouncer in transaction mode, a table with a policy arrived empty, and the pool's other clients got 42P01. `--check` accepted a source that the import could not read. A standby that lagged gave a copy without its primary's commits.

**Cause.** `row_security = off` and the empty `search_path` were set on one server session, and the rows were read on another. The digest came from the read that copied.

**Fix.** Before it changes any setting, the import checks that two connections each keep a server process of their own. A second session counts each table's rows. The check tries to read every table and sequence.
A standby must have heard from its primary since the import began, and have replayed up to there. A view that `FORCE` would restrict in the copy stops the import.

**Rejected.** `SET LOCAL` in every transaction: `pg_dump` sets its own session's settings, which we cannot change. Comparing the backend's pid with the cancel key: that refuses a pool in session mode too.

**What remained** is in [import-from-cascading-standby.md](import-from-cascading-standby.md).

**Cost.** One more scan of each table on the source. A short import from an idle standby waits up to 30 s for a keepalive.

**Tests.** `tests/integration/tools/test_import_sources.py`.
