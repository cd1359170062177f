# The server's own waits closed or hung sessions

**Found by** the independent tests of resizing, of clients, and of the record of clients' requests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A storage stall or a wait for memory ended sessions with 57P05 or 25P03. | The idle timeout began when ReadyForQuery was appended, and ran until a whole message was processed. | It does not expire while the server is the one that waits, and restarts when that wait ends. |
| The end of a COPY ignored cancels and timeouts. | It had no interruption scope. | It has one. |
| `COPY FROM STDIN` in the extended protocol hung after 58000. | The Sync was ignored in COPY mode, and the client never learned of that mode. | The replaced output answers that Sync. |
| A pipelined request's reply waited for the next request's lock. | Output leaves at the end of a turn, and a lock wait kept its stack. | With a reply pending, a statement that can be rerun waits without a stack. |
| One database's stalled clients got another's reader closed. | The gateway closed the largest backlog. | It takes the database that holds most, and there the client that has held most for longest. |

**Attempts that failed.** A timestamp in each connection would have grown it past the 256 bytes that an idle session is charged.

**Cost.** Not measured. A reply still waits for a later request that computes for long, or that cannot be rerun.

**Tests.** `test_server_waits.py`.
