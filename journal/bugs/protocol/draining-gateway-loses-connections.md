# A draining gateway reset new connections, or refused cancel requests

Found by the independent test of the operator's tools.

- **Symptom.** About 1% of a pool's logins got `ECONNRESET` during a drain. The statements of a draining application gateway could not be canceled.
- **Cause.** The drain closed the listening socket. Linux resets the connections that it has assigned to it, and an application gateway has no peer that forwards cancel requests.
- **Fix.** A socket filter drops new SYNs for 0.5 s, while the gateway accepts the rest, and then it closes the socket. An application gateway keeps listening until its last connection has closed, and refuses logins with 57P03.
  At first it then exited with the socket open, and the independent test of drivers saw 23 and 34 resets in two runs of 60 drains. It now closes the socket in the same way before it exits.
- **Rejected.** Accepting until the queue is empty only narrows the window. `net.ipv4.tcp_migrate_req` is the machine's setting.
  An independent test found that a refusal after authentication kept libpq from the next host of its URL, so it now answers the startup packet.
- **Still open.** The independent test of drivers found that asyncpg and postgres.js try the next host only after a connection error, so their logins fail for the whole drain, unlike on 0.2.0.
  A login and a cancel request cannot be told apart before the connection is accepted, and asyncpg takes no later failure for a connection error. Serving those logins would prolong the drain.
- **Failed attempts** at that, all removed. Each closed the port and reopened it for cancel requests.
  1. Open during requests of over 0.2 s (b387875a): the cancel requests of asyncpg's timeouts of 50 ms met a closed port, and the writes committed.
  2. Open during requests of over 20 ms (849b01f6): an earlier cancel request was still lost.
  3. Open during every request (42571805): each close first dropped SYNs for 10 ms or more, and each dropped SYN costs a TCP retransmission timeout. With one query every 18 ms, the independent test of this fix
     saw 27 to 33 of 60 psycopg logins take 1 to 7 s, 12 to 19 fail, and psql take up to 19.5 s. 15 of 130 cancel requests sent immediately after their query were lost. That was worse than the bug.
- **Examined by reading, and not built.** asyncpg takes an unexpected answer to its SSL request for a connection error, while libpq would read `N` and a 57P03 as usual. But asyncpg's cancel requests begin with the same bytes.
  That answer is safe only while no request runs, which a gateway in use cannot wait for, and a refused cancel request fails that connection's next query. postgres.js tries its next host after a close without an error, and libpq does not,
  so that would need a guess of the driver from its startup packet.
- **Measured with two mock hosts.** No answer to the startup packet sends every driver to its next host, and 57P03 is the only one that does so for libpq:

  | Answer | libpq 15 and 18 | JDBC 42.5.5 | asyncpg 0.27 | postgres.js 3.4.13 |
  | --- | --- | --- | --- | --- |
  | 57P03 | Next host | Next host | Fails | Fails |
  | A close, or a reset | Fails | Next host | Fails | Next host |

- **Cost.** A connection that meets the filter takes a second longer, once in a drain. With psycopg 3.1.7 it fails instead, as the independent test of the record of clients' requests found: that driver polls libpq before its socket has connected. An application gateway exits 0.5 s later.
- **Tests.** `test_draining_gateway_serves_the_connections_that_it_has_not_yet_accepted`, `test_draining_gateway_cancels_and_opens_no_session`, `test_drained_gateway_answers_pending_connections_before_it_exits`,
  and the expected failure `test_asyncpg_passes_a_draining_gateway`.
