# An allocation that threw left lasting state half changed

**Found by** the independent review, and the independent test of resizing.

**How it showed.** After a timeout, a `SCROLL` cursor returned wrong rows or crashed the compute, and `COMMIT` failed with XX000. A client got half a DataRow and hung. Reservations leaked until reads failed with 53200.

**Cause.** Any allocation of 64 KiB may throw, but these changed their state first: the cursor's row count, the queue of deferred checks, a message in the output, an arena's charge, and the reservation
of a discarded large value. Reading for the same mistake found it in a spill file's size and buffer, in a row store that had just spilled, and in the capacity of a session's statement table.

**Fix.** Each allocates before it changes, or undoes its change. A cursor whose row could not be stored has failed, as in PostgreSQL. An unfinished message removes itself.

**Attempts that failed.** None.

**Cost.** Not measured.

**Tests.** `test_interrupted_statements.py` has the cursor and the message. No test yet fails each allocation of a statement in turn, so the other instances have none of their own.
