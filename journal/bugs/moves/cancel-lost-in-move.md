# A cancel request during a move was lost

**Found by** the review of the handover.

**How it showed.** A statement that was sent during a move's pause and then canceled ran to its end after the move.

**Cause.** The compute canceled only a running statement or one at the transaction gate. The gateway dropped the request while the session had no link, and had not yet read the statement.

**Fix.** The compute marks any request that waits for its first turn, and saves the mark with the session. During a move the gateway notes whether a request has preceded the cancel
request, and if so sends the latter after it. A cancel request for an idle session still does nothing.

**Cost.** One more field in a saved session.

**Test.** `test_a_cancel_request_during_a_move_ends_the_waiting_request`.
