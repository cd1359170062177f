# Logins got 57P03 during the failover of a large host

Found by the review of the manual, from the measured 16 s for a host with 1,000 databases.

- **Cause.** A login, or a request of an interrupted session, waited for a fixed 15 s, although the failover was making progress.
- **Fix.** The 15 s count from the last sign that only other databases are in the way: one has left the same host, or the agent says that the start is queued. A compute that cannot start still gives 57P03 after 15 s.
- **Application gateways** see neither sign, so their clients still got 57P03. A cluster's gateway that has seen one now refuses their logins after a second with the agent's message, and that postpones their own deadlines.
  Keeping those logins open instead was rejected: libpq has one timeout for a whole login, and it must be short to pass a gateway that hangs.
- **Limit.** The test covers only the queue.
- **Test.** `test_a_login_waits_while_other_starts_delay_its_compute`.
