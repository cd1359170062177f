# A resize token ran any SQL as the owner through a prewarm file

Found by the review of the documents and the design review of 0.2.0.

**Symptoms.** After `SET transaction_read_only = off`, a prewarm file deleted rows and dropped tables. A failed cast put a row into `prewarm_error`, which `read` tokens see.
`pg_terminate_backend` ended clients' sessions. The check at `db schedule` ran `DO` blocks, returned their errors, and went on without end after `SET statement_timeout = 0`.
An `EXPLAIN` of 1,300 `EXCEPT`s took 700 MiB at one unit.

**Cause.** The restrictions were settings, which the restricted SQL could change, and read-only was taken for harmless. `LocalSession` had no `AccountScope`, so the arbiter and the
allocation guard ignored every internal session, including those that rebuild indexes and drop temporary schemas.

**Fix.** `SessionClient::Sandbox` is a property of the client object, which no statement reaches. It refuses every kind of utility statement that is not on a list, signals,
advisory locks, notifications and the reset of statistics, and uses the read-only mode of the read-only URL. `application_name` is fixed, since the session list shows it to `read` tokens.
The check stops each statement before a plan, a routine or an argument is evaluated, and a timer ends its session after 4 s. The controller shows an error only to `admin` tokens.
Every `LocalSession` on a fiber has an `AccountScope`, and runs nothing once it is terminated.

**Rejected.** Showing the line: the first fix did, and the independent test of the SQL fixes read one character for each schedule from it, with a file whose line N fails if that character is N.
Showing the SQLSTATE: `RAISE ... USING ERRCODE` puts five characters of a row into it. Checking with `EXPLAIN`: it evaluates the arguments of `EXECUTE`, and
the old test for "only reads" ran a query whose `FOR UPDATE` named no table.

**Limit.** A token still saw whether a statement had failed, and how long the file ran. `prewarm-outcome-reveals-rows.md` has that fix.

**Cost.** `ANALYZE`, `LOCK`, `NOTIFY` and advisory locks in a prewarm file are now errors. An error inside a `DO` or `CALL` appears when the file runs, and not at `db schedule`.

**Tests.** `tests/integration/control_plane/test_schedule_prewarm.py`.
