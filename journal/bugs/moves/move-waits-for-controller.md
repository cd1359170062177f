# A move waited for a failed controller, and a failover for a move

**Found by** the review of the fix for a move that etcd stores late, and by the independent test of moves under faults.

**How it showed.** If the controller failed between the old agent's commit and the publication, the database stayed down until a controller led again. And a host that was paused during
a move failed over only after 12.7 s.

**Causes.** Only the controller could tell the destination and the gateways. A leader that got no answer from the old agent guessed that the move was called off. The request for the
handover held the database's lock, which a failover needs, for its whole timeout of 10 s.

**Fix.** The request to commit carries the new assignment and route. After 250 ms the old agent forwards the assignment to the destination, which accepts it only if the controller has
prepared it and said nothing since, and answers the gateways with the route. Since a move can now finish without a controller, no leader guesses: a change stays undecided until the
old agent, the new one or the storage nodes give evidence, and a failover finishes it rather than replace it. A call under the lock ends when its agent has been silent for 2.5 s.

The independent test of this fix found that any other write of the record, such as a resize, still called an undecided move off, although its destination served. Such a write now gets
503 until the move is decided; only a drop, or (untested) a recovery or rebuild of an unaudited volume, replaces it (`resize_during_undecided_move`). That refusal also stopped password changes and the replacement of copies for as long
as the old agent was down, if its compute had resumed the sessions. A compute of the old generation that answers its storage nodes now calls the move off (`undecided_move_without_agent`).

At first a restarted agent accepted any forwarded assignment. In seed 6840 of `moves_under_combined_faults` it had just told a leader that it lacked the database, which confirmed
a failover, and then resumed the sessions. It now needs the preparation, which that answer ends.

In seeds 10172 and 11558, a leader finished a rename whose agent had not committed it. That agent started the new generation before it had saved it, and after a crash killed that
compute as outdated. Such a start now waits for the save, for up to 5 s.

Letting the old host take the database back after a timeout was rejected: a paused controller can still publish.

**Cost.** One more call between the agents for each move. If the old or the new agent fails in those 250 ms together with every controller, the sessions still wait for a controller. That is a limit, which the manual states. The surviving agent cannot tell a failed peer from a partitioned one that
still serves or has called the move off, so deciding alone could start two writers. Only a controller, through etcd, can choose the host, as in every failover.

**Tests.** `test_a_committed_move_finishes_without_the_controller`, and the simulator's `controller_fails_before_publication` and `host_pauses_during_move`.
