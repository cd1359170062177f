# 250 queries of 24 MB took two minutes at one unit

Found by the review of the changed tests: the deadline had become an expected failure that no delay could fail.

**Cause.** Not the arbiter, which was the first guess. The compute was at its CPU limit throughout, and a profile showed `repeat` making one `memcpy` call for each of 24 million repetitions.
That took about 0.1 s of CPU, so 0.4 s at one unit, and more on a busy machine.

**Fix.** `repeat` doubles what it has written. One such query went from 261 to 26 ms. In one run each on a busy machine, 101 of the 250 had finished after 40 s before, and all after 25 s now.

**Test.** `test_hundreds_of_volatile_queries_send_rows_then_wait_and_then_grow` asserts its 120 s again.
