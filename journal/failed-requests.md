# One path for failed requests

**Problem.** A request could fail in `ReportError`, `RefuseMessage` or `ReplaceOutput`, and each had to remember that a failed `BEGIN` leaves a failed block. Three fixes in turn
recognized one more message. Rows still survived their `ROLLBACK` if the `BEGIN` followed a long comment in a refused message, followed the failed message of its request, or had been prepared by
a discarded request. The flag for "a `BEGIN` was parsed" also opened a block when another statement was executed.

**Decision.** `ProtocolSession::FailRequest` is the only path. After an error of the server's, `DiscardedMessages` follows every discarded message through statements and portals to
its Execute. The block opens at the request's ReadyForQuery if those messages would have left one open.

| Question | Options | Choice |
| --- | --- | --- |
| A message that has partly arrived | Waiting for the rest ignores a cancel request while memory is short. Always opening a block breaks autocommit clients. | `BlockScanner` reads the rest as it is discarded, in constant space. The error leaves at once, and ReadyForQuery waits. `sql::Lexer` needs whole tokens, and a comment can have 256 MiB. |
| Which errors | All would differ from PostgreSQL for `SELECT 1/0; BEGIN`. | Those that the request's statements do not determine, and 26000 once a preparation has been lost. |
| A discarded `BEGIN ... COMMIT` | Opening a block for any `BEGIN` is simpler, but a timeout early in a script would then need a `ROLLBACK`. | The net effect. A query string's leading `BEGIN` still runs, as it would in PostgreSQL. |
| A discarded preparation | Keeping the statement gives a retry 42P05. A list of names needs a pointer, and a connection has none of its 256 bytes left. | A 16-bit Bloom filter in padding, which a move carries. Only a Bind of a missing name consults it. |
| Where the state lives | In `ConnectionBuffers` it would keep 272 more bytes for each failed request, and stop input from returning to the gateway. | In a table of the link, until the request ends. |

Also found: a refused Parse of the unnamed statement left the previous one, which a pipelined Bind then executed. It is now dropped.

At first nothing cleared the filter. Random pipelines on one connection showed that after a single canceled `BEGIN`, every later Bind of that missing name left a failed block, where
PostgreSQL and c96bea4 are idle. Now whatever removes the unnamed statement clears its bit, and `DEALLOCATE ALL` and `DISCARD ALL` clear the names. A Bloom filter cannot remove one name.

**Cost.** A successful request no longer classifies each Parse and Bind. The scan of discarded text is linear and yields.

**Tests.** `src/compute/failed_request_test.cc` fails 13 pipelines at each byte, and discards their replies after each message. `test_discarded_begin.py` uses real processes.
