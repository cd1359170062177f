# One role took every connection, and the owner could not end its sessions

**Symptom.** With `--max-connections 90`, a role opened 80 sessions. The owner then got 53300, and `CONNECTION LIMIT` gave 0A000.

**Cause.** The gateway and the compute counted sessions only by database.

**Fix.** Each limit reserves three sessions for the owner, as PostgreSQL does for superusers. The compute enforces `CONNECTION LIMIT` under the lock of its session table, so it is exact across gateways.
Internal sessions do not count, and a moved session counts but is never refused. An application gateway's login no longer opens a session: at its role's limit it could not have renewed its ticket,
and an exempt session would have been a way around the limit.

| Rejected | Why |
| --- | --- |
| Only ending the roles' share three slots early | The share falls as other databases connect, and takes the reserve with it. So an owner's first three sessions ignore the share. |
| Exempting the owner from the database's limit, like a superuser | Many applications log in as the owner, and the limit would do nothing for them. |
| No exemption, like PostgreSQL's database owner | There is no superuser to undo `CONNECTION LIMIT 0`. |
| Storing the database's limit as a setting | `RESET ALL` would remove it, and `pg_db_role_setting` would show it. It is a field beside the database's privileges. |

**Fixed later.** [Applications and other tenants could take the reserve](application-takes-owner-reserve.md).

**Tests.** `test_connection_limits.py`, `connection_slots_test.cc`.
