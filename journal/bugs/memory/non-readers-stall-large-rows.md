# Thousands of clients that did not read stalled all large rows

Found by repeated runs of the test suite (`testing/stalled-clients-outrun-results.md`).

**Symptom.** 2,400 clients at 64 units each requested four rows of 2 MB and did not read. After a few hundred, no further one got a row, with half of the memory free. At 2 units, four a second did.

**Causes.**

1. Paused statements held half of the capacity, so the rule on retained memory refused every statement that cannot be undone. The one that was spilling to free such memory needed a budget for its next row, and was refused too. The next spill began only 5 s later.
2. Each client had 0.5 s to read, the check ran every 0.2 s, and at a small size the clients stalled one after another.
3. A connection that was closed with its spill pending also kept the next from starting for 5 s.

**Fix.** A statement that is spilling gets any budget that fits. The waiters share 5 s of time to read, down to 10 ms each, and every decision of the size controller checks for stalled readers. A closed connection ends its spill.

**Wrong guesses.** The third cause, and then the waiters' own memory, looked like the whole stall; neither fix changed it at 64 units. A dump of the arbiter's holders showed that the paused ones were never spilled.

**Result.** Clients with a first row, in one run each on a busy machine: 683 after 32 s before, and 1,791 after 26 s now. Of 1,000 at 2 units, 112 and 715 after 30 s. A reader still queues behind the earlier requests.

**Cost.** With a long queue, a client that reads slowly has its result spilled sooner.

**Test.** `test_reader_is_served_behind_hundreds_that_do_not_read`.
