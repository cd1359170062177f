# An outdated login closed sessions, or opened new ones

**Found by** the independent tests of the fleet and of clients, and by the review of their fixes.

**How it showed.**

- After `db password` or `db rename`, a move closed the sessions of an application gateway. So did a SIGHUP with another user, or with the new name.
- A gateway that reached neither a controller nor the database's agent accepted the replaced password.
- A role with 1,024 links kept every other role's application gateway out.

**Cause.** The gateway found the next compute only by a new login, and kept one link, which it closed whenever a login gave another ticket. Only gateways and agents knew the
password's version. A ticket with a link was never taken back.

**Fix.**

- A handed-over session is its own credential. The gateway logs in with the session's token in the startup packet, and with its signature as the SCRAM password, so channel binding
  still authenticates the server. The compute issues a ticket only while that session is detached, and that link opens no session until a real login renews it.
- A database of an application gateway has a link for each block of ids in use. Sessions of a changed or removed URL stay on theirs.
- The compute refuses the owner's login under an older version of the password. It learns the version from its agent, from gateways, and from the controller directly.
- When all 1,024 tickets have links, the role with most of them loses one to a role with fewer, an idle link first.

**Option that was rejected.** New fields in `OpenSession`: a compute compares its whole encoding, so it would close the link of an older application gateway.

**Cost.** An application gateway logs in once more after a move; not measured. Removing a URL no longer closes its sessions.

**Tests.** `tests/integration/protocol/test_outdated_logins.py`.
