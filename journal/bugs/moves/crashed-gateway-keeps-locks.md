# The sessions of a gateway that crashed in a handover kept their locks for 60 s

Found by the review of the manual.

- **Symptom.** The application reconnected through the restarted gateway, and waited a minute for its own advisory lock.
- **Cause.** A detached session has no link whose end would show the crash, so the compute took the gateway for a late one.
- **Fix.** A link's greeting names its gateway and that process, and each detached session keeps both, also in the saved file. A greeting from another process of the same gateway ends the earlier one's sessions.
  The gateway's id includes its peer address, on which only one process can listen. Its index would not do: a gateway that is only paused can lose that to a new one.
- **Cost.** 16 bytes for each detached session, and one pass over them for each new link.
- **Remains, and why.** A gateway that stays down, or has no new client of that database, cannot be told from a late one, and neither can an application gateway, which has no lasting identity. Some timeout then has to release the locks.
  For the same reason, a gateway that is later than that loses the sessions whose state only the compute had. Continuing one without its lock would be a wrong answer.
- **Test.** `test_a_gateway_that_crashes_in_a_handover_releases_its_locks_when_it_is_back`.
