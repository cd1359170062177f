# Scoped tokens and the audit log

## Problem

One token could do everything, so the service that schedules sales could drop any database or replace its password, and nothing recorded who had done so.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Verification | Signed tokens | Revocation needs a stored list anyway. |
| | Hashes cached by the leader | A deposed leader would accept a revoked token. |
| | **One etcd read for each request**, by the name inside the token | A revocation applies at once. The root token needs no read. A secret has 128 bits, so plain SHA-256 suffices. |
| Scope of a route | A column of the route table | `PATCH` needs a rule by field too: a shorter retention deletes backups, and a lower quota stops a sale. |
| | **Lists of exceptions in one file** | A new change needs `admin` until it is listed, and a token with a pattern gets no new cluster-wide route. |
| When an entry is written | In the change's transaction | Cancel, terminate and restart have none, and a move has several. |
| | After the change | A crash in between leaves the change unrecorded. |
| | **Before it, and again with the outcome** | Two more etcd writes for each change. |
| Bound | A lease | It bounds the age, but not the size. |
| | **A count** | Keys have a sequence number, so one range deletion trims the log. |
| Secrets | Removing known secret fields | A new field would leak by default. |
| | **Keeping only numbers, booleans and listed text fields** | Replies and error messages are not stored. |

Refused requests go only to the controller's log. In etcd, they would let a read-only token displace every entry.
