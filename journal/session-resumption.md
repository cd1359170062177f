# Resuming sessions after a crash

## Problem

A crash of the compute closed every session, even when a standby served again within 100 ms. At the peak, 20,000 clients then repeated TLS, SCRAM and
their preparations at once. Nearly all of them had been idle, and had lost nothing but the compute's memory of their settings and statements.

## Where the state lives

| Option | Why not, or why |
| --- | --- |
| In the volume, as in a move | Each `SET`, Parse and `nextval` would become a write, and a reply would wait for the quorum. The stored state could also be ahead of what the client was told. |
| Streamed to the standby | It does nothing for a local restart, and the standby's copy can be ahead of or behind the client's knowledge. |
| Derived by the gateway from SQL | Functions change settings and `currval` too. |
| **Sent to the gateway with the reply that reports it** | The copy is what the client knows, and it is lost only together with the connection. |

The compute needs no record of what it has sent. The undo log of the unsent replies already names each changed object. The state of the transaction and
the mark of an unresumable session are repeated with each reply while they apply, and the gateway drops them at the next reply without them. An idle
session in the compute did not grow. A reply outside a transaction that changes nothing carries nothing.

The gateway stores names and values separately, each once. asyncpg gives the same text another name in each session, so sharing whole entries would
share nothing there.

Copying the unnamed statement would send the text of every `PQexecParams` back over the link. It is copied only if the client has waited for the reply to
its Parse, as drivers do that describe before they bind, or if it is a `BEGIN`.

## Unanswered requests

The gateway matches each reply with its message, and keeps the rest, without the parameters of a Bind. Counting ReadyForQuery was not enough: after a
Flush, half of a request has been answered. The next compute fails the kept messages through `FailRequest`, so a discarded `BEGIN` leaves a failed block.

Repeating an unanswered `SELECT` was rejected, since it may call a routine that writes. It gets 08007 like any autocommit statement.

Three cases make the obvious rule, "40001 inside a block", wrong:

- A pipeline's later `COMMIT` may have run. If any unanswered request may have committed, all get 08007.
- An unanswered `BEGIN` may have failed, so that the next request autocommitted. It protects only the rest of its own request.
- An implicit transaction whose Execute was flushed has no unanswered message. An immediate error would be taken for a notice, and the Sync for a
  commit. The next message gets the error instead.

For a lone `COMMIT`, the status log has the outcome. The reply that carries the id waits for that id's reservation. If the transaction committed, the new
compute runs the same request on an empty block, which gives the right replies in both protocols and for `AND CHAIN`.

## What is refused

- **The same compute.** After only the link has failed, the old session's requests may still run, and its closing link ends sessions by id.
- **An application gateway without a valid password.** A move's token is used once, but a copy can be replayed. Accepting it in place of a password
  would let a terminated session return for ever. So such a link resumes a session only while it could open one, and the compute signs settings and
  statements for the database and user. The session id is left out of that signature, or no two sessions could share a statement. The role's
  memberships are checked again, and a temporary schema can be adopted once.

## Pacing

A link has at most 512 KiB of resumptions unanswered, at 2 KiB plus its state for each. Sessions with a request go first. Idle ones follow at once rather
than at their next request, because their temporary tables are dropped after 30 s, and `pg_stat_activity`, connection limits and idle timeouts need them.

## What the first version missed

- A rename reserves the old name while a session that logged in under it is open. Only the saved sessions of a move carried that, so a crash freed the
  name. The gateway now sends the name of the login. Reserving that name again at the resumption left a window, as long as the gateway's delay, in which
  another database could take it. Refusing the name for a fixed time cannot cover a paused gateway, and asking the controller would make a resumption
  depend on it. So the compute resumes only sessions that logged in under its current name.
- Waiting 30 s for sessions kept the source's temporary tables in a clone. A database's first compute still drops them at once.

## A saved commit lost its `SET`

After 08007, a client could find its rows saved while its session lacked that transaction's `SET ROLE`. The simulation expected the setting of the last acknowledged transaction, so it passed. It now expects that of the last saved one.

Such a session now ends with 57P02. The transaction's image flags an answered change, and the tokens of the unanswered texts show the others. An unanswered `SET` by itself still gets 08007, since nothing else shows whether it ran.
Ending every session with an unknown outcome would also cover a `SET` inside an unanswered routine call, but would close each session that was in an autocommit `SELECT`. Copying the pending settings would keep the session after a lone `COMMIT`, and was not built.

The tokens of a request did not show a `SET` in a routine that it calls. The successor now follows every name in the text through the catalog: routines' bodies, views, defaults, policies, triggers, and the
tables that a foreign key's action can reach. Dynamic SQL counts as a change. Treating every request as a change once the database has one such routine would be simpler, but a single maintenance routine
with `EXECUTE` would then close every session that was in a statement. Recording the change in the commit's log would be exact, but needs a new stored record. A routine that the lost transaction itself has dropped or replaced is not seen.

[Session marks](session-marks.md) have since replaced all of this.

## Results

One 32-core machine, with load averages of 60 to 280 from other work, so no tail latency is usable.

| Run | Result |
| --- | --- |
| 20,000 idle sessions with 20 prepared statements each, and a local restart | All resumed 0.50, 0.52, 0.66 and 0.77 s after the kill at 64 units, and after 1.02 s at 2 units. Polled every 50 ms. |
| The gateways' state for them | 361 bytes a session, by `tusker_gateway_session_state_bytes`. That leaves out the new fixed fields of `Client`. |
| `bench onsale --variant kill-compute --units 64 --rate 4000` with a standby, about 7,000 sessions at the kill, one run | No session closed. The longest gap in commits was 55 ms. 18 transactions got 40001, and 15 requests 08007. |
| `--variant move`, 4,862 sessions, one run | A gap of 214 ms, of which 45 ms lay between the promotion and the end of the load. |

Since that run, a move reopens the sessions with a request first, and the load reuses equal settings. Neither has been timed. The compute logs the length
of each phase. Saving only the sessions that have no copy would remove most of the save and the load. It was not built: a move may close no session,
while a resumption checks roles and passwords again, and needs a successor of this release.

## Tests

`tests/session_simulation` joins the gateway's tracker and copy to the compute's protocol session, and crashes between any two messages, also during a
resumption. It catches nine mutations. The wait for the id's reservation has none, because that simulation keeps one engine.

## An abandoned login took the sessions' ids

An independent record of sessions under faults showed that an application gateway's sessions ended with 57P02 after most host losses, but never after a process crash. Its login times out after 3 s, while the cluster's gateway still holds that login
and opens it on the next compute. The abandoned login then got the preferred block of process ids, and the retry got another. A login now replaces its own user's unredeemed ticket for that block.
Eight host losses had closed 70 sessions; six after the fix closed none.
