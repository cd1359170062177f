# A draining gateway reset new connections, or refused cancel requests

Found by the independent test of the operator's tools.

- **Symptom.** About 1% of a pool's logins got `ECONNRESET` during a drain. The statements of a draining application gateway could not be canceled.
- **Cause.** The drain closed the listening socket. Linux resets the connections that it has assigned to it, and an application gateway has no peer that forwards cancel requests.
- **Fix.** A socket filter drops new SYNs for 0.5 s, while the gateway accepts the rest, and then it closes the socket. An application gateway listens again while a session has a request, and refuses logins with 57P03 meanwhile.
- **Rejected.** Accepting until the queue is empty only narrows the window. `net.ipv4.tcp_migrate_req` is the machine's setting.
  A tester found that a refusal after authentication kept libpq from the next host of its URL, so it now answers the startup packet.
  It first kept its port throughout. The independent test of drivers found that asyncpg and postgres.js try the next host only after a connection error, so their logins failed for the whole drain, unlike on 0.2.0.
  A login and a cancel request cannot be told apart before the connection is accepted, and asyncpg takes no later failure for a connection error. Serving those logins would prolong the drain.
- **Cost.** A connection that meets the filter takes a second longer. Those two drivers still get 57P03 while any request runs, so for most of the drain of a busy gateway.
  Opening the port only for requests of over 0.2 s, and then 20 ms, avoided most of that. But the independent test of this fix lost an early cancel request, whose write then committed, and that is the greater harm.
- **Tests.** `test_draining_gateway_serves_the_connections_that_it_has_not_yet_accepted`, `test_draining_gateway_cancels_and_opens_no_session`.
