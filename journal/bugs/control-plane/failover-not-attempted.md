# A database stayed down although another host could have run it

**Found by** the independent test of the standby under partitions and power losses.

**Symptoms.** After the writer's exit, a standby on a full disk stayed "yet to be promoted" without end. After a cold start, a host that reached four restarted nodes kept its database closed, while two others reached all six.

**Causes.** The agent reported no failed assignment for a database that had a running compute, and a standby counted as one. The controller left a database on any host that reached four nodes, although an opening can need five.

**Fix.** A promotion that cannot be stored is a fault. A host whose compute has yet to open its volume is probed for the same access as the destinations.

**Cost.** None.

**Tests.** `tests/integration/control_plane/test_blocked_recoveries.py`.

The same test found that a standby's port could go to another database, so that its promotion exited and the writer started cold. The standby now holds the port.
Reserving it in the agent was tried first, and does not exclude other programs.
