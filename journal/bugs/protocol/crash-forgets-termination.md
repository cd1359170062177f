# A crash revived a terminated session

Found by reading the design of session resumption.

- **Symptom.** `pg_terminate_backend` returned true, the compute crashed before the FATAL error had reached the victim's gateway, and the victim continued on the next compute.
- **Cause.** The termination existed only in the compute's memory.
- **Fix.** It writes a [session mark](../../session-marks.md), and the caller's statement, or `tusker db terminate`, waits for that for up to a second. Every resumption looks for the mark, and ends with 57P01. The later replies of a
  terminated session make it unresumable, since their mark number could hide the mark.
  The independent checker then saw one session end with an unexplained 57P02, in a crash 16 ms after its discarded reply. The probable cause is that it had been terminated, and its FATAL error was
  due in the next turn. That error now leaves with the replaced replies.
- **Without storage.** Without a write quorum or log space, no mark is written. Ending sessions is the way out of some of those states, so it must not wait. The reply first depended on the mark like a commit's, and the independent test of this fix got 58000 after 10 s.
  In exactly that state the FATAL error waits behind held output, so a crash still revived the session. The termination now discards the gateway's copy at once, which needs no storage.
  The gateway then first reported the crash's 57P02, which the history check could not explain, so that record also carries the session's FATAL message.
- **Limit.** If that record is lost too, nothing outside the compute can know of the termination.
- **Cost.** A flush for the caller, and one lookup for each resumed session.
- **Tests.** `test_terminated_session_does_not_resume`, `test_terminating_a_session_needs_no_quorum`, `test_termination_without_a_quorum_survives_a_crash`, `DelayedReleaseErasesEveryKindAfterItsDelay`.
