# A compute that served was failed over while its agent was silent

**Found by** the independent test of moves under faults (once, after etcd had interrupted a move), the independent test of the core, and the fleet simulator's overlapping faults.

**How it showed.** The agent was down or paused, its compute was healthy, and every session closed. The log of the first case had the compute exit as fenced, so it had not been in a handover.
The first guess, that a new leader had forgotten a requested handover, was a real bug too, but another one.

**Causes.** The controller probed one address, which only its own memory and the gateways' held, and took one missed answer for a death.

- A leader that led again gave the gateways the address from its earlier term. That replaced the address of their open link, and they reported it to the next leader. This was the first case.
- No gateway of the cluster had a link, because the sessions were on application gateways, or the only one with a link was paused.
- A statement that does not yield, such as `crypt`, kept the first worker from answering for 500 ms. A compute in a handover refuses the probe too.
- The agent returned after the probe, and resumed the sessions of a move. Only the leader that had requested the move looked for that, and only until it had decided.

**Fix.**

- A compute gives its address to its storage nodes, and a failover asks a read quorum of them. A gateway keeps the address of an open link.
- If the host accepts the probe's connection, the storage nodes ping the compute's volume thread. While that answers, the first worker has 60 s, as it has under an agent.
- Every failover is stored as tentative. It takes effect only if, after the write, the agent is still silent and the storage nodes know no new compute, or if the agent that reported
  a fault confirms that it persists. A controller's own pause is no silence.
- An agent that has started or was paused tells no gateway of a compute until a controller has answered it, or for 1.5 s. The controller fences the volume as it publishes,
  so an old host that returns before a slow new one cannot resume sessions that would then be lost.

A conditional fence at the storage nodes was rejected: one lagging node that accepts it ends the writer. What remains is a controller that is paused, for over 1.5 s, between its last
check and the send in the same iteration of its loop, while the agent returns.

**Cost.** A failover has a second write to etcd, after the publication, and three calls to each storage node. It waits while fewer than three copies answer, unless the
compute's host accepts no connection: the independent test of this fix found that a dead host's databases stayed down while the controllers were cut off from storage. Without a controller, a
restarted agent gives gateways no new link for 1.5 s. Each start of a compute repeats its attach. Three storage messages have an appended field. Not measured.

**Tests.** `test_silent_agents.py`, and the simulator's `agent_returns_during_failover`, `compute_unknown_to_controller` and `moves_under_combined_faults`. Before the fix they failed
40, 32 and 3 of 40 seeds.

## Two outages of the write quorum

`moves_under_combined_faults` found it in one of 2,500 seeds. Three storage nodes returned briefly, for a destination's probe, and were down again for the source's. The preparation of
the destination then waited for them, and the failover came in the milliseconds before the compute had reconnected. After a preparation of over 50 ms the source is now probed again, which
delays such a failover by up to 0.5 s. `quorum_lost_twice` failed 35 of 200 seeds before, and none of 400 after.
