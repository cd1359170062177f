# Runs on separate machines

Nine virtual machines in three zones: the compute host, the gateways with the controller, and the client have 8 cores each in zone a;
six storage nodes have 3 cores each. Their traffic goes through tunnels, with about 3.8 ms for a round trip between any two machines, so
`SELECT 1` takes 7.7 ms and a checkout, with its six statements and one commit, cannot take less than about 50 ms. The tunnel of one
machine saturates a core at about 20,000 transactions/s. Latencies here therefore say little about the targets; the runs are for faults.

| Run | Commit | Result |
| --- | --- | --- |
| The first start | `8804412` | No node could reach another. See `control-plane.md`. |
| Power loss on all machines during an overloaded on-sale | `e2260ab`, restarted as `66c7c46` | The database served again by itself. Counters, tickets and orders agreed at 1,041,720. The client's record was lost with its machine, so acknowledgements were not compared. |
| On-sale on 3.8 GB at 8,000 transactions/s and 3,000 sessions, with zone c cut off for 35 s at the peak | `66c7c46` | No error or closed connection; all 100,548 acknowledged orders stored. The worst window's p99, 106 ms, came before the fault. |
| One storage node wiped under 4,000 transactions/s | `66c7c46` | 3.9 GB rebuilt in 82 s, with no visible change in p99. |
