# `db terminate` succeeded during a move, and the session went on

Found by the independent test of the record of clients' requests.

- **Symptom.** Up to 33 of 183 sessions that the command had ended committed an `INSERT` on the next compute.
- **Cause.** The old compute accepted the command until its exit, also for a session that it had already saved. `db cancel` had the same interval.
- **Fix.** From the moment at which it detaches the sessions, the compute refuses both, as they are refused until the next compute serves.
- **Failed first.** The load read the termination's [mark](../protocol/crash-forgets-termination.md). The script that had shown the bug still found 4 of 177. The probable cause is that no mark is written while the saved sessions fill the log.
- **Cost.** Those commands fail for slightly longer in a move, and have to be repeated.
- **Test.** `SavedSessionIsSignaledOnlyOnTheNextCompute`.
