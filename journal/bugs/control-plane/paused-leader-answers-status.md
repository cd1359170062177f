# A leader that had been paused answered from its old records

**Found by** seed 10000372 of `moves_under_faults`. The scenario read a database's host from the deposed leader, and its next move was to the host that the database already had.

**Cause.** A controller led until its next read of etcd showed otherwise. Changes are guarded in etcd, but a status, or a move that seems to be done already, writes nothing.

**Fix.** If the last confirmation of its claim is over 875 ms old, half of the time after which a standby takes over, a leader reads etcd before it answers any request.

**Cost.** While etcd is slow, a request waits for one read.

**Test.** `test_a_deposed_leader_does_not_answer_from_its_old_records`.
