# Row buffers took the compute past its cap

Found by a review of the allocations that no reservation covers, and then shown on a real process.

**Symptoms.** At 1 unit, one statement with 900 scans of rows of 57 KB took the process to 75 MiB, at a cap of 52. One with 500 `count(DISTINCT ...)` subqueries on such rows, and
a transaction with hundreds of cursors on them, got no answer within 45 s.

**Cause.** Each scan keeps a copy of its last long row, and other operators keep copies of their own. `operator new` can refuse only 64 KiB or more. Smaller buffers were measured as
`runtime`, which stops a statement only at its next reservation, and one whose operators all exist makes none. The arbiter also took them for permanent state of the database.

**Fix.** Scans and `COPY TO` reserve a row buffer above 8 KiB for their statement. For every other unreserved allocation, a statement that has overdrawn the free memory now
makes a reservation at its next scan, subquery or check for interruption, and so waits, is undone or fails.

**Rejected.** Charging each statement for the heap growth of its fiber would cover everything. But log chunks and output are allocated there and freed elsewhere, so a long `COPY` would count without bound.

**Cost.** A statement that reads rows of about 50 KB or more is now a large one, and takes turns while memory is short. One load of a shared counter for each check. Speed was not measured.

**Test.** `tests/integration/memory/test_row_buffers.py`.
