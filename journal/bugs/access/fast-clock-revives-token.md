# A token of a leader with a fast clock worked again after a restore of etcd

**Found by** the independent test of the operator's tools.

**Cause.** A token that a marker lacked was spared if its creation time was after the marker's version, so that one created after the restore stays valid. Those times came from different leaders' clocks.

**Fix.** A token records etcd's version at its creation, which is always one that its leader has raised. It is revoked again if that precedes the lost period.
A leader raises the version only once before half of the storage nodes have answered, so a slow clock cannot carry it past a lost marker unnoticed.

**Cost.** At most one more write to etcd in a term.

**Test.** `test_a_token_of_a_leader_with_a_fast_clock_stays_revoked`.
