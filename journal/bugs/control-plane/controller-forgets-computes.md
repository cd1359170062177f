# The controller lost track of running computes

**Found by** the independent test of the control plane, and by runs with 1,000 databases on a host.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An agent's crash failed its databases over, after another host had returned | That host's first heartbeat overwrote their addresses | Only a database's own host reports its compute |
| So did a controller's restart while the agent was down | The addresses were only in the old leader's memory | Gateways report the computes that they have links to |
| New connections failed while an agent was down | Only the agent told a gateway the address | The controller then puts it in the route |
| Two databases of a dead host never failed over | Other computes had taken their ports, and passed the probe | The probe names its database |
| A host that only the gateways could not reach never failed over | Only they can see that fault | They ping the agents, and report the silent ones |
| A change of leader woke every idle database, which stalled the busy ones | It knew no boot ids, and announced every storage node as restarted | It skips a node whose copies are all admitted |
| Cancel requests were ignored after etcd was lost | Gateways got new indexes, while session ids kept the old | A gateway asks for the index that it has |

Storing each compute's address in etcd was rejected: it takes a write for every start, and a database without sessions can fail over unnoticed.

A gateway's report counts only while another host answers it, while the agent's heartbeats are punctual, and from more than half of the gateways.
Otherwise a gateway's own partition, or a paused agent, would close sessions for nothing. So a host that at most half of the gateways cannot reach stays.

The independent test of these fixes found a regression. A report has a duration, which the controller dates back from its arrival. A gateway that was paused
while an agent returned reported the agent's earlier absence, and the healthy host failed over. Now a gateway whose ping round is more than 500 ms late reports
nothing and starts its counts again, so a gateway that stalls that often cannot cause a failover
(`test_a_resumed_gateway_does_not_report_an_earlier_pause_of_an_agent`).

**Cost.** Each gateway pings each agent four times a second, if there are several. Not measured.

**Tests.** `tests/integration/control_plane/test_host_failures.py`, which also covers the restart of a compute with a stuck worker; the scenarios `host_without_gateways` and
`silent_host_without_failover`; `test_gateways_keep_their_indexes_when_etcd_is_lost`.
