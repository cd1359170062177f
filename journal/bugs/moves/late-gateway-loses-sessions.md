# A move ended the sessions of a gateway that was 60 s late

Found by the review of the manual. The second load was found by reading, and not reproduced.

- **Symptom.** A gateway that was paused, or could not log in, for 60 s after a move lost all of its sessions. So did one whose sessions a crash took during the move.
- **Cause.** The compute must release such sessions' locks, so it ends them, and their tokens become invalid. The gateway then ignored the copy with which it resumes sessions after a crash.
- **Fix.** If the compute does not know a token, an idle session resumes from that copy. A session that is terminated while it is detached gets a permanent mark with its start time, which prevents that.
  At first only the marks of the old and the current compute counted, and the independent test of this fix revived a session that a compute between them had terminated.
- **Also fixed.** The first link did not wait until the removal of the saved sessions was durable, so a crash could load them twice, with released locks. It now waits for up to a second.
- **Rejected.** Keeping the sessions in the compute without a limit: those of a crashed gateway would count toward connection limits for good.
- **Limit.** Sessions with state that no copy has still end, and so do those with an unanswered request.
- **Cost.** One more flush in a move's pause.
- **Test.** `test_moved_session_resumes_from_its_copy_if_the_compute_has_dropped_it`.
