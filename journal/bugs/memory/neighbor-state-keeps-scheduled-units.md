# A neighbor's catalog or sessions kept a schedule's units, without a report

Found by the review of the manual, which said that a starting compute may take a schedule's units.

**Symptom.** A failover placed a database with a catalog of 90 MB on the host of a fully booked schedule, although another host had room. While such a neighbor was busy, the schedule never got its units, and neither `db status` nor the alert said so.

**Causes.** A failover counted only the database's minimum size. Only idle neighbors were moved. `schedule_risk` came from the controller's reservations, which do not know a database's state.

**Fix.** A failover that would displace a schedule at the database's last size prefers a host with room for that size. A database that has kept reserved units for 3 s is moved even if it is busy.
The agent reports the schedules that such a neighbor blocks, and they show as at risk.

**Rejected.** Refusing the units to the starting compute. Its sessions would end after 15 s, and where no host has room the database must still serve. So a schedule can still lack units until the move, or for as long as no host has room.

**Cost.** One appended field in the heartbeat. The neighbor moves with a cold cache.

**Tests.** `test_blocked_schedules.py`.
