# A session continued without the change that its saved request had made

Found by the independent test of clients, and by the independent history check.

- **Symptom.** After 08007 the row was saved, and the session lacked that request's tenant, role, lock or temporary table. A lock waiter in a block got 08007 or lost its session, although it had sent no `COMMIT`. A custom
  setting was undefined after a confirmed `COMMIT`. After a lost quorum, the `SET` of a transaction that was then saved was undone.
- **Cause.** The successor inferred effects from tokens, and guessed the text of an open portal. Custom names reached the copy only when their transaction ended.
- **Fix and cost.** [Session marks](../../session-marks.md). The image says whether an open portal can end the block. A new custom name is copied with its reply.
- **Tests.** `test_session_ends_if_saved_work_without_a_reply_has_changed_it` has 26 forms that end and 8 that resume. Also `test_answered_change_does_not_end_its_session`,
  `test_lock_waiter_whose_bind_was_answered_gets_40001`, `test_long_outage_ends_only_sessions_whose_state_is_unknown`, `test_crash_beside_the_release_without_marks`, and the mutations `skip_session_mark` and
  `confirm_undelivered_replies`.
