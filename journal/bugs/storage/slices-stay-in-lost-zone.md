# `db rebuild` into a new zone left the slices in the destroyed one

**Found by** the independent test of storage. Each slice stayed at four copies, and `node remove` refused the destroyed nodes.

**Cause.** The planner looked for a destination only in the source's zone.

**Fix.** If a copy must leave its node and the volume's log has no member in that zone, it moves to a zone of the log in which the slice lacks a copy.

**Cost.** None.

**Test.** `SlicePlannerTest.CopiesFollowTheLogOutOfALostZone`.
