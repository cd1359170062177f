# A statement that was canceled while swapped out closed cursors from before a savepoint

Found by the review of [an earlier fix](timeout-closes-held-cursor.md).

**Cause.** Such a statement does not get its buffers back, and the session did not know which cursors had buffers among them. So it closed every cursor whose query still ran.

**Fix.** Only the statement that allocates a buffer can swap it out. So each portal records whether the running statement has created, fetched or completed it, and only those are closed. A routine cannot fetch from a session's cursor,
and a failed `FETCH` closes its cursor anyway.

**Cost.** One bit in a portal, which is cleared at the end of each statement.

**Test.** `test_cancel_during_a_swap_keeps_the_cursors_that_it_has_not_used`.
