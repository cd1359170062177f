# Databases deadlocked on their host's units

Found by the independent test of resizing.

**Symptoms.** On a host of 8 units, two databases each ran a statement that needs 7. Both stayed at 5 for ever. A statement that needed more than the whole
host also waited for ever, and kept the host's units and its own locks.

**Cause.** The agent aims at equal shares, which suits CPU and caches but not a statement that needs a certain amount. The compute never undid its oldest waiter,
and did not know the host's budget.

**Fix.** A compute reports the size that a blocked statement requires. The agent reserves the oldest such requirement, and asks the others to shrink. They undo
their waiting statements. If one cannot within 3 s, it gets the reservation instead. If neither can, the other's statement fails with 40P01 after 10 s.
A grant carries the largest cap that the host could give, and a statement beyond that fails with 53200.

A random back-off in the computes would need no new field, but a neighbor that is busy with CPU would keep its equal share, and the statement would never run.

**Cost.** One appended field in `ComputeReport` and one in `UnitGrant`. With an older agent or compute, shares stay equal. A busy neighbor can fall to its minimum
size until the statement has its memory.

**Tests.** `test_databases_take_turns_on_the_units_of_their_host`, `HostBudgetTest.ReservesOneRequirementAtATime`.
