# A custom setting became undefined when its value ended

Found by comparing rollbacks with PostgreSQL's.

- **Symptom.** After `SET LOCAL`, `RESET ALL`, `DISCARD ALL` or a rollback, `current_setting(name)` failed, and with `missing_ok` gave NULL for PostgreSQL's empty string.
- **Cause.** Each of them restored an earlier set of values, and a custom setting existed only as an entry of that set.
- **Fix.** They carry the missing names over with empty values. A rerun does not, so that it sees what the first run saw. Names stop being carried at half of the
  limit of a session's settings, about 1,700 of them: otherwise a pooled session could fill the limit for good.
- **Cost.** Not measured: one lookup for each setting at the end of a transaction that has changed any.
- **Tests.** `tests/differential/scripts/custom_settings.sql` and `tests/integration/protocol/test_session_statements.py`.
