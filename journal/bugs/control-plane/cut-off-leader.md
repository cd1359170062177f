# A leader that reached only etcd blocked every failover

**Found by** the independent test of the fleet. A database was still down after 50 s, with two healthy controllers standing by.

**Cause.** Leadership depended on etcd alone.

**Fix.** A standby's ping says whether it has reached most nodes for the last 3 s. A leader to which half of them have been silent for that long gives up its key to such a standby.
It keeps leading if no standby is better off, so the API answers while all nodes are down.

An independent test then showed the same for a leader that reaches the storage nodes but no agent, which now counts as cut off too.

**Cost.** None in normal operation.

**Test.** `test_a_leader_that_reaches_no_node_yields`.
