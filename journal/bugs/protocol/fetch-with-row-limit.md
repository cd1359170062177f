# A FETCH with a row limit left its cursor at that limit

**Found by** a suspicion in the README's known issues, and confirmed by comparing random sequences of `FETCH`, row limits, resumptions and `CLOSE` with PostgreSQL 15.

**Symptom.** After `FETCH ALL` with a row limit of 1, the next `FETCH` returned rows 2 to 4, and PostgreSQL none. With a limit equal to the number of remaining rows, the cursor
stayed on the last row instead of after it, so `FETCH PRIOR` was off by one. Resuming the portal after `CLOSE` gave 34000. The suspicion named `SCROLL WITH HOLD` and a limit equal
to the count. Every kind of cursor was affected, and the wrong rows took a limit below the count.

**Cause.** The portal of a `FETCH` stepped the cursor only as it sent rows. PostgreSQL completes the `FETCH` at the first Execute.

**Fix.** If the count exceeds the row limit, `StartFetch` stores the rows in the `FETCH`'s own portal, while the cursor's query can still be rerun. A `FETCH` that has read all
its rows no longer looks its cursor up. Every other `FETCH` streams as before. Of 3,000 sequences, 435 differed before and none after. That leaves out one difference, which
remains: in a failed block, Execute of an earlier portal gives 34000, and 25P02 in PostgreSQL.

**Cost.** The first row of `FETCH ALL` with a row limit, over 1,000,000 rows of 100 bytes, took 264 to 293 ms instead of at most 1 ms, in three alternating runs on a busy
machine. The rows need spill space.

**Test.** The three `fetch_` exchanges and `test_first_fetch_with_a_row_limit_is_rerun` in `tests/integration/protocol/test_portals.py`.
