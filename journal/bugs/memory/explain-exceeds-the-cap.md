# EXPLAIN took 13 times the memory cap

**Found by** the independent review, and the independent test of resizing.

**How it showed.** `EXPLAIN (FORMAT JSON)` of a deep plan used over 700 MiB at a cap of 52, and then stalled the database for 60 s. Our own test passed, because its monitor took no sample while its query for the cap waited.

**Cause.** The allocation guard was suspended for the whole JSON value, whose destructor allocates. The statement then waited for memory that it held itself.

**Fix.** The guard stays on, and reads the compiler's exception tables to see whether it may throw. A statement that overfills the cap where it may not is undone, or fails, at its next reservation.
`CapMonitor` samples `/proc` on a thread of its own.

**Attempts that failed.** Suspending the guard by hand fails both ways: a forgotten destructor ends the process, and a wide scope removes the cap.

**Cost.** A walk of the stack before the guard throws. `CapMonitor` compares a sample with the largest of three caps instead of two, because the query in flight may predate it.

**Tests.** `allocation_guard_test.cc`, `test_unreserved_allocations_stay_under_the_cap`, and the scenario `allocate_past_the_cap`.
