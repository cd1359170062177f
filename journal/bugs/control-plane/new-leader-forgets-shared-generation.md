# Two agents ran one generation after a change of leader

**Found by** the independent check of clients' records, while reading the takeover of a host's name.

**How it showed.** An agent took a silent one's name while the storage nodes were paused, and the controller restarted. When everything returned, the two agents' computes fenced each other: 5 to 11 starts in 15 s.

**Cause.** A database whose record is unconfirmed gets its new generation later. Only the leader's memory had that list.

**Fix.** The host's record in etcd has it, from before the new address is stored.

**Cost.** Two writes to etcd for such a takeover.

**Test.** `test_a_database_without_storage_nodes_gets_its_generation_after_a_takeover[next_leader]`.
