# Open transactions that sent long messages stopped the database

Found by the independent test of resizing.

**Symptom.** 12,000 open transactions at 1 unit each sent a 3 KB parameter. None got a reply, and the released version closed thousands of connections.

**Cause.** Input that has to wait goes back to the gateway, and is recalled for 64 connections at a time. That count ended when a turn began. The turn of a long
message only asks for a budget, and keeps the first KiB, so 6,800 of them came back and took 9 MB beyond the capacity. Then even 2 KB counted as too large.

**Fix.** Long messages have recall queues of their own, which stop while 16 wait for a budget and the capacity is exhausted. Short requests, such as `COMMIT`, pass them.
With only that, the messages ran one at a time, each after a round trip to the gateway: 45 s on a busy machine. Now eight may use the headroom at once.

Polling 3,400 waiters every 10 ms then took over half of the CPU of 1 unit. With a pause that follows the poll's duration, the 12,000 transactions took 15 s instead of 44.

**Second cause.** The test still got 53200 in one of two to six runs, and the compute then passed its cap. Two guesses were wrong: that the gate admits a burst before
its state is charged, and that it counts too small a minimum for the pool under a partial grant. Sampling `tusker_memory` during the test showed 11 MB for `links`: input went back
to the gateway only once the capacity was exhausted, so the starts of 6,000 messages had taken all of it, and their claims added 5 MB of `runtime` that was measured only later.
Waiting input now takes at most a third of the capacity. The unnamed portal also frees its parameters when its query has ended, instead of keeping 4 KiB in each open transaction.

**Cost.** Not measured. The queues are used only while memory is short.

**Test.** `test_open_transactions_that_fill_the_memory_send_long_messages`, which also requires that transactions that were not admitted at first finish later.
`test_concurrent_results` covers the same shortage of stacks for results.
