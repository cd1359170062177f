# A password that a routine set reached the slow log

Found by the review of the journal for open leads.

- **Symptom.** `SELECT add_login('app', 'secret')` was logged as written.
- **Cause.** Only [the client's own text](passwords-in-slow-log.md) was examined.
- **Fix.** The text is also hidden if the statement has called a routine whose body may set a password, or has executed such dynamic text. That includes triggers, and calls that fail.
- **Cost.** Dynamic text is searched for those words. Not measured.
- **Test.** `test_slow_statement_log_has_no_password_that_a_routine_sets`.
