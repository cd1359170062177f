# An idle neighbor took the room to which the sessions of a failed move returned

**Found by** CI: `test_sessions_return_from_a_destination_that_has_filled_up` failed now and then. `db move` exited with 1, yet the database ended on the destination.

**Cause.** One shortage started two remedies, both about 3 s after the compute began to load its sessions: the database failed back to its source, and the rebalancer moved an idle
neighbor to the same host. On a busy machine the test failed in 5 of 12 runs. In three, the neighbor moved 0.2 s after the failback and filled the source, so the sessions stalled for
another 3 s and failed over to the destination again. In two, the neighbor moved first and the move succeeded. No session was lost.

**Fix.** The agent names no movable neighbors while a compute lacks room for the sessions that it loads. If that compute is still there 15 s after its start, no other host has taken it,
and the neighbors move as before.

**Cost.** If no host has room for the sessions but one has room for a neighbor, the sessions wait for about 15 s instead of 3 s. That follows from the constants and was not measured. A
failover that becomes possible only after those 15 s can still coincide with a neighbor's move.

**Test.** The same one, which now also checks that the neighbor stays.
