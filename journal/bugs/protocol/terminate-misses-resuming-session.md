# A session that has yet to resume cannot be terminated (open)

**Found by** the independent check of clients' records: once in 800 terminations under faults, and always with a paused gateway. 0.2.0 has it too.

**Cause.** After a crash, only its gateway knows a session. Until that gateway resumes it, `pg_stat_activity` omits it and `pg_terminate_backend` returns false. It then continues.

**Considered, not built.** A termination mark for every unknown pid in a compute's first minute would end it. But the function could neither check the session's role nor return the truth, and the usual
query over `pg_stat_activity` would still miss it. A complete fix needs a durable list of sessions, or a question to every gateway, including applications'.

**Test.** `test_a_session_that_has_yet_to_resume_can_be_terminated`, an expected failure.
