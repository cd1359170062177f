# `db terminate` succeeded during a move, and the session went on

Found by the independent test of the record of clients' requests.

- **Symptom.** Up to 33 of 183 sessions that the command had ended committed an `INSERT` on the next compute.
- **Cause.** The old compute accepts the command until it exits, also for a session that it has already saved. Only a resumption from a gateway's copy read the [mark](../protocol/crash-forgets-termination.md) of that termination.
- **Fix.** The load reads it too.
- **Rejected.** Refusing the command in that interval would give the operator an error for something that can be done.
- **Cost.** One lookup for each loaded session. Not measured.
- **Remains.** `db cancel` in that interval does not reach a request that was saved with its session. A driver's cancel request does, since it waits in the gateway.
- **Test.** `SessionThatIsTerminatedAfterItWasSavedEndsOnTheNextCompute`.
