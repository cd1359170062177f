# Partial failures

Release 0.1.0 failed a database over only when its agent was silent. A compute that hung, a host that had lost only storage, and a host that could
not write an assignment all kept a database down until an operator acted. Losing a zone together with the leading controller took 6.5 to 9 s. The goal
is 5 s for each.

## Agents report faults as a level

Every heartbeat lists every database that does not serve on the host. Reporting only changes would be smaller, but loses a fault when a database
moves away and back or the leader changes. The list is empty on a healthy host. The agent, not the controller, retries a failed assignment, so that
works without a controller too.

## A failover must be able to help

A compute cannot tell whether it has lost its storage nodes or they are down for everyone, and a failover closes every session. So the controller asks
other hosts whether they can open the volume, then asks the source (1.75 s), and then asks the chosen destination again. With only the last two steps,
storage nodes that return between them look exactly like a fault of the source.

The same rule holds for a hung compute. An existing test pauses the compute and all its storage nodes for 3.5 s and expects no error, which a plain
timeout would have broken. The agent kills a compute only if it could open the volume itself.

## Finding hung computes

Checking 3,000 computes four times a second was ruled out by estimate. A compute above one unit, or whose page counters move, is checked every 250 ms, and
the others every 5 s. With 1,000 idle databases the agent and its computes use 0.046 cores, against 0.002 before (process CPU clocks over 20 s, one
run on a busy machine). A process with a runnable thread gets 15 s instead of 2, so that an overloaded host does not kill what it starves. A cold start of
those 1,000 killed none.

## Taking over from a leader

The old delay was a sum: an election in etcd (1 to 2 s), the 3 s lease that etcd extends after an election, an inventory that waited 1.5 s for the lost
zone, and a heartbeat timeout that began again.

- A shorter lease does not help enough: etcd's minimum is 2 s, and the extension remains.
- A standby that pings the leader directly needs its address, and two controllers that only lose each other would depose each other in turn.
- So the standby writes a ping key that the leader deletes, and revokes the lease after 1.75 s without an answer. A single controller writes nothing.
  With a standby, the three etcd members use 0.17 cores instead of 0.09.
- A standby also pings agents and storage nodes, so the heartbeat timeout has already run when it takes over. The alternative, a shorter timeout after a
  takeover, would fail hosts over on less evidence.
- Agents and gateways ask the other controllers as soon as a heartbeat is 500 ms late.

## On 24 machines

Two compute hosts of 8 cores, six storage nodes, three etcd members, two controllers, eight gateways on four machines, and nine client machines, all
virtual, in three zones. The on-sale ran at 40,000 transactions/s on 1.3 GB, beside the history checker. The figure is the longest interval between two
commits of one further client, which reconnects at once.

| Fault | Three runs, s |
| --- | --- |
| The compute gets SIGSTOP | 2.48, 2.41, 2.43 |
| Its host is cut off from the storage nodes | 3.66, 3.57, 3.51 |
| Its zone is cut off, with the leading controller and etcd's leader | 4.15, 4.81, 3.89 |

The checker found no violation in 46,625 transactions, and all 1,138,887 acknowledged orders were stored. The faults came 25 to 35 s apart, and the clients'
backlog did not drain between them, so p99 stayed at 20 to 30 s. The clients had opened 10,104 of their 20,000 sessions at the first fault, and reopened only
100 to 200 a second after each. The run showed two more faults:

- A database that failed with the leader restarted at one unit, because only that leader knew its size. Standbys now ask the agents.
- An etcd 3.4 member that returned from the partition stopped etcd for 7 s. The configurations now enable pre-vote, whose effect was not measured again.

## Repeated requests

Making each command conditional on a database's id would have fixed the double purge, but not a lost password or a duplicate schedule. A receipt in the same
etcd transaction covers all three. It holds a salt, from which the password is derived again with the cluster key and the request's key, so etcd has no
password. The simulator found that a deposed leader could read its successor's receipt and then answer "does not exist" from its own records. It now confirms
its leadership after reading the receipt.

It also found a controller that kept calling an agent on a pooled connection that had died in a power loss, so every move to that host timed out. Real TCP ends
such a connection within 30 s; the simulated network wrongly never did, which is fixed too. A pool now
pings a channel after a timeout, and replaces it if the ping is still unanswered at the next one.

## Shared disks

A fixed quota is either too small for the largest database or no bound for 3,000. Both spill files and volumes are limited in proportion to the space that is
still free, which needs no coordination and stops the largest user first. The allocator does not store the length of its free list. A flag that any freed page
clears would let a database creep past its quota through its own undo pages, so the compute counts pages from the volume's first growth on.

## Not covered

A host that gateways cannot reach, while the controller and storage can, does not fail over.
