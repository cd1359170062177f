# `node replace` erased copies that a database needed

**Found by** the independent tests of the control plane and of storage: six interrupted runs erased all six copies. A review added that `node drain`
did not count the copy of a pending change of members.

**Cause.** The command checked only that the other nodes were up, and checked nothing for a stopped node.

**Fix.** The controller asks every storage node for its copies (`erasure_check.cc`), for the current and the next members. The command holds a lock on
the cluster's directory from that check through the erasure. A first version let a stopped node be erased while three trusted copies remained. Its test
then stopped one of those, and the database needed `db recover`; four must now remain. Nodes count the databases of pending changes.

**Cost.** With three nodes down, the operator has to delete a lost disk's directory before `node replace` accepts it.

**Test.** `tests/integration/control_plane/test_node_commands.py`.
