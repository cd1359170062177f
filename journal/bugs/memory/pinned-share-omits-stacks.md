# Statements that each fit alone deadlocked on memory

Found by `test_statements_that_cannot_restart_each_need_most_of_the_memory`, which failed in one of six runs on a busy machine.

**Symptom.** 40P01 after 10 s, and again every 10 s for other statements, although each statement fits the maximum.

**Cause.** The leader is promised the whole capacity, and the others share 4 MiB of the headroom. That share counted only granted budgets. It left out each
waiter's stack, the 44 KiB that it held while it was small, and the statements that sent their first rows after the share was full. A dump of the arbiter
showed 4.4 MiB for the others. The leader, which needs 37.6 MiB of about 39, stopped short. The next holder was exempted in the hope that it would finish, grew to
18.8 MiB as well, and then neither could go on. The victim was the youngest holder, whose 44 KiB ended nothing.

**Fix.** Each such statement counts with 128 KiB more, and 2 MiB of the share is never granted. In 24 runs, the leader's last request had at least 2.5 MiB to spare.
The victim of a deadlock that remains is the youngest holder whose memory lets the largest one go on.

That was not enough: about one run in twenty on a busy machine still had two statements at 18.8 MiB, although the leader usually had 4 MiB to spare. A holder was exempted as soon
as the leader did not fit, which can be just the free pages of the previous statement; that trigger was inferred, not traced. An exemption now waits until the leader has waited for 3 s.

An independent review of the promises objected to the 40P01 that remained. 400 queries that each sent 200 KB and then needed 12 MB showed it at 2 units: 11 finished, the others parked
with 15 MB of stacks, and one failed every 10 s while even small statements waited. Now such a query asks for a budget, without a stack, before it resumes while many wait. The stacks
stayed below 1 MB with 400 and with 1,000 queries, and none failed in 16 s. The cost is that a small reader then takes turns with those waiters.

No rule covers every case: queries that sleep or wait for a lock are already on their stacks when they grow, and limiting those would make them wait for each other. Such a deadlock now fails all
waiters beyond the share at once, and 500 such queries ended within 40 s. Two databases can also still block each other, since neither need is known in advance.
Running such a query again and skipping the rows that it has sent would remove that case. It fails for volatile queries (../transactions/queries-deadlock-after-sending-rows.md).

**Cost.** At up to 3 units, statements that cannot be undone share 2 MiB instead of 4 beside the leader, so fewer uploads run at once. Not measured.

**Tests.** That test, unchanged, and `test_hundreds_of_queries_grow_after_they_have_sent_rows`. 
