# A migration of thousands of databases overloaded the storage nodes

**Found by** a migration of 3,000 databases at once, on storage nodes with little memory: commits failed with 58000.

**Cause.** A statement that was queued for a CPU slot got one time slice each second, so that it could notice a cancellation. After about 20 s, all
queued statements reached their writes together, without a slot. Fewer slots did not help.

**Fix.** A queued statement gets those slices only after some statement of its database has been interrupted, and otherwise one in 30 s.

**Cost.** Not measured. The migration was not repeated with only this change.

**Test.** `test_statement_that_queues_for_cpu_does_not_advance_but_times_out`.
