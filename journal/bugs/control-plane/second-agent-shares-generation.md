# Two agents of one name fenced each other after a pause

**Found by** the independent test of the fix that refuses a second agent.

**How it showed.** The second agent was refused only while the first was up. After a pause of 3 s it took the name, and both agents ran the same databases.

**Cause.** Both computes had one generation, so each could fence the other for ever.

**Fix.** The takeover is a failover. The controller closes the first agent's channel, raises the generation of each database that the new agent does not serve, and only then stores the new address.
The channel is closed first because a paused agent would otherwise read the new generations from it. Refusing every takeover was dropped: a machine that replaces a cluster's only host has a new address.

**Cost.** One write to etcd for each database at a takeover. An agent that only changes its address keeps its computes.

**Test.** `test_an_agent_that_takes_the_name_of_a_silent_one_fences_its_computes`.
