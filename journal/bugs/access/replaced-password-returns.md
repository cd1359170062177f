# A replaced password worked after `db password` had returned

**Found by** the independent tests of the fleet and of disks.

**Symptoms.**

- In a zone that was cut off, the old password logged in to the replaced writer 10 s after the change. When the zone returned, that session resumed on the new writer and committed.
- With the agent down, the command returned once the compute had heard of the change. After a restart of the host without a controller, the old password worked.
- The same followed a power loss during a slow fsync of the agent.

**Cause.** "Delivered" meant that a process had answered, not that anything was stored. And a login was the one reply that a writer gave without its read lease.

**Fix.**

- The reply to a login, and to a gateway's query for a role's verifier, passes the output gate and needs the read lease. That also covers roles' passwords, dropped roles and `CONNECT`.
- The command returns only when the compute of the current generation serves, which proves that every earlier lease has ended, and the version is durable on its host:
  in the agent's file or, if the agent does not answer, in a file that the compute writes.

So no session can log in with the old password after the command has returned. A session that resumes after a crash logged in before it, and stays as the manual says.

**Rejected.**

| Option | Why not |
| --- | --- |
| Checking the login's version at a resumption | It would end the sessions that were open before the change, at the next crash. |
| Storing the version in the volume | Clones and restores would inherit it, and `db recover` could roll it back. |
| Waiting for the lease on the login's fiber | During an outage, a few logins would hold all reserved stacks. |
| Waiting for the agent in every case | A password could not be replaced while an agent is down and its compute serves. |

**Mistakes on the way.** The gateway first took the timeout's error for a role without a password, and reported 28P01. The first test paused the old writer, which on resuming learned at once that it was fenced, so it passed on the old code too.

**Cost.** A login to an idle database waits for one round trip to storage; not timed. With fewer than three storage nodes, a login gets 57P03 where only its first read failed before.
The command waits while the database cannot serve. Until a host is upgraded from 0.2.0, the old behavior remains on it.

**Tests.** `tests/integration/control_plane/test_replaced_passwords.py`.
