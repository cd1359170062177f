# The control plane and the gateway's link

## The gateway does not parse messages

The first plan forwarded whole protocol messages. A 16 MiB statement would then sit in the gateway until it was complete, and 10,000
slow clients could each hold one. The gateway now copies bytes under a credit of 1 KiB for each session, and reads at most 4 KiB
ahead. The compute sees a message's length first, reserves for it, and widens the credit. The cost is one more round trip on the link
for a message above 1 KiB. The alternative was not built, so this is an argument and not a measurement.

## TLS between nodes uses the cluster key

Certificates for every node would be a second secret to distribute and rotate. TLS 1.3 with an external pre-shared key needs none.

It shipped broken for an hour: every local test is on loopback, where channels skip TLS, and the first start on separate machines showed
every node as down. OpenSSL's client refuses a resumed session whose id context differs from the connection's, and a pre-shared key counts
as a resumption. `channel_test.cc` now runs every case on streams that claim not to be loopback.

## Writes to etcd

The first version sent a write to one member and gave up the leadership on any error. Stopping that member made `db create` fail with
"may or may not have been saved", although etcd had a quorum. Repeating the write on another member is not enough: an attempt that timed
out can still arrive after a later write to the same key. Each write therefore also compares the key's own revision, and a failed
comparison that finds the very value being written counts as success.

## Failover asks the compute, not only the agent

A silent agent does not mean a dead host, and a failover closes every session. The controller first tries a handshake with the database's
compute, and leaves it alone if it answers. A controller learns compute addresses from agents, so if an agent dies while the only controller
restarts, its databases fail over although their computes live. That costs sessions, not data.

The heartbeat timeout used to count from the start of the leadership. If the agents reached the new leader late, as when a deposed one still
held them, the first to arrive would have been given every other host's databases. It now counts from when at least one agent is connected. This
came from reading the code; the run on 21 machines predates it, and it can add up to half a second to a failover that follows a change of leader.

## SCRAM iterations

Passwords are 128 random bits, so stretching adds nothing, and libpq spends milliseconds on 4,096 iterations for each of 20,000
connections. The count stays, because RFC 7677 recommends at least that and drivers may refuse less. The load generator connects on separate
threads instead.

## Two late races

- After etcd was wiped, an agent that registered within 500 ms of `node add` could be sent an empty state, and ended a running compute (1 of about
  25 wipes; no data was lost). The controller had skipped the inventory because etcd knew the nodes. It now requires that it has polled them.
- `db create` once reported an unknown outcome while an etcd member was paused. The likely cause, from reading and not reproduced: a renewal
  every 0.5 s plus a request timeout of 2 s left the 3 s lease half a second. A renewal now gives up on a member after 1 s.
