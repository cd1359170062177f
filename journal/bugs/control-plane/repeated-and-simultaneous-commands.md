# Repeated or simultaneous commands did harm

**Found by** the independent test of the fleet.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repeated `restart` killed the promoted standby. | Only the old host remembered the request. | Restarts and signals store a receipt. |
| Two drains left a zone with one node, or deposed the leader. | Each checked, and parked before its write. | One mutex covers the reading and writing of every node's record. |
| Two agents of one name fenced each other. | A registration replaced the earlier one. | One from another address is refused while the first is up, or a new leader may not have heard from it. |

**Cost.** One more write to etcd for a restart or signal. An agent that has changed its address waits up to 3 s.

**Tests.** `tests/integration/control_plane/test_fleet_reports.py`.
