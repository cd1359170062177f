# A removed gateway kept serving, and local commands lost processes

**Found by** the independent test of the control plane.

**Symptoms.** (1) After `node remove` of a running gateway, a replaced password still committed rows, in a renamed database. (2) `tusker up` hung after
the removal of a running agent. (3) Two `tusker up` commands at once left processes that `down` did not find.

**Cause.** (1, 2) The node's channel stayed open, so it neither got updates nor registered again. (3) Both commands started a node, and the pid file
could name the process that lost the port.

**Fix.** Removing a connected agent or gateway is refused. Removing a silent one closes its channel, so it registers again and gets the whole state if it
returns. A node is started under a lock on its directory.

**Cost.** An agent or gateway must be stopped before `node remove`.

**Test.** `test_a_node_is_not_forgotten_while_it_serves` and `test_concurrent_starts_lose_no_process`.
