# The control plane's cost by fleet size

## Problem

30,000 databases should each cost no more than 3,000 do, and creation, status and failover should take at most 1.5 times as long. Hosts and storage nodes can be added. The leading controller cannot, so its cost is the question.

## Method

One machine holds under 10,000 real computes, for lack of process ids. So `fleet_simulation_benchmark` runs the real controller, agents and storage nodes in the fleet simulator, and adds up each process's real CPU time.
The simulator first had to stop scanning all processes for each step, and all files for each directory sync. Its trace hashes did not change.

It does not reach 30,000 either: all fibers share one process, which ran out of memory mappings on the way from 3,000. It has three hosts and six storage nodes at every size, and its etcd is a model.

## What grew

A creation made four passes over all databases: for the loads of storage nodes, those of hosts, the name's former holders, and failed creations of the name. A failover made one for each database that it moved.

| Option | Verdict |
| --- | --- |
| Reuse the sums for a second | A burst of creations would choose the same node, and a schedule could take room that another has just reserved. |
| Count plain databases apart, and scan only the others | Each new attribute would have to be added to the definition of "plain". |
| **Keep each database's term, and replace those that have changed** | Chosen. The store reports changed records, and the registry changed grants. A database with a schedule is recomputed each time, because time changes it. |

An index of name holders replaces the other two passes. With the sums and the first of those lookups changed, 60 random seeds had the same trace hashes as before.

## Results

The controller's CPU in ms, one run each on a busy machine. Each figure includes the background work of its simulated time. The runs before the change had computes of two units, which agents probe more often.

| Operation | Before, 300 | Before, 3,000 | 900 | 3,000 | 9,000 |
| --- | --- | --- | --- | --- | --- |
| A creation, 64 at a time | 3.6 | 8.9 | 3.1 | 3.0 | 2.6 |
| A creation, one at a time | 3.3 | 20.3 | 3.6 | 4.5 | 5.3 |
| A status | 0.6 | 2.1 | 0.9 | 2.9 | 3.6 |
| A failover, for each database | 0.7 | 4.4 | 1.0 | 1.1 | 2.9 |
| An idle second | 7 | 67 | 14 | 46 | 142 |

Single calls take about 25 ms of simulated time, so at 9,000 the background accounts for about 3.5 ms of each. A lost host's 334, 1,034 and 3,034 databases served again after 6, 12 and 29 simulated seconds.

## Open

- The idle cost is linear, at 15 us a second for each database. By extrapolation, 30,000 take half of the controller's one thread.
- A failover's cost for each database still grows, and was not profiled.
- A storage node's review visits all its volumes, so its share of a creation grows with its own number of volumes. That is an argument for more nodes, which placement counts as full at 4,096 volumes.
