# A client that stopped reading delayed other sessions' large statements

Found by the review of the promises.

**Symptom.** A query held 20 MB and had a result that did not fit the spill space, or a `FETCH` had a filter and so could not read ahead. While its client did not read, a statement of 30 MB waited without end.

**Cause.** A paused statement could free its memory only by computing its whole result.

**Fix.** After that spill it is swapped out like a waiter. The image stays in its claim, apart from the image of a wait, so the reservations of a failing request do not wait for it. `RunPortal` reads it back, and a failure or a disconnect discards it.
A statement that ends with neither stops the compute, because a cursor could otherwise go on with zeros.

**Cost.** A reader that resumes may wait for memory. What a cursor allocated in an earlier `FETCH` is state of its session, and stays. Speed was not measured.

**Test.** `test_paused_reader_that_cannot_spill_its_result_delays_nobody`.
