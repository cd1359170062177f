# An agent that stopped just after starting a compute cost the database its sessions

**Found by** the review of the fixes for an agent that is down.

**How it showed.** The database failed over although its compute served. After a move, the sessions ended even if no gateway had found that compute yet.

**Cause.** The controller learned a compute's address only from the agent's next heartbeat. And a compute removed the saved sessions as soon as it had loaded them.

**Fix.** A gateway reports each compute that it links to, so the controller can probe every compute that has a session. The saved sessions stay valid until the first link, or until
one of them ends. A compute that nobody has found is still replaced, but its successor loads the same sessions.

**Cost.** One more heartbeat for a new link or compute. The first link waits for the removal, which used to precede the listening.

**Tests.** The fleet simulator's `agent_stops_after_start`, and `test_saved_sessions_survive_a_compute_that_no_gateway_has_found`.

## Four more paths

The fleet simulator found them once it ran the real steps of the handover, in 1 to 9 of 3,000 seeds of `moves_under_faults`.

- A controller that led again had forgotten the compute's address, and failed the database over before any gateway had registered. It now keeps addresses between its terms, and
  without one waits up to 10 s for the first gateway.
- A paused destination agent returned while etcd was slow to store its failover, resumed the sessions, and lost them. A failover without a known compute, or after a request for a handover, is now tentative, and is
  called off if the agent answers once it is stored. That costs such a failover a second write, and up to 100 ms.
- A restarted agent reported an adopted compute without its address, before that had reconnected, and stopped again. It now reports only computes that it has heard from.
- A failover waited for a move's lock, and then applied its probe of the old compute to the new one. It now compares the generation, and probes again after a wait of 0.5 s.
  The independent test of these fixes met that on the real system, with an agent that had paused for 5.5 s and then counted as unreachable. A pause no longer counts toward that
  (`agent_pauses_during_move`).
