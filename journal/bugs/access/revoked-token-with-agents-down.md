# A revoked token worked after a restore of etcd, while the agents that knew were down

**Found by** the independent test of the operator's tools.

**Cause.** A revocation needed one agent, and a new leader any answer or none. The two sets need not intersect.

**Fix.** The storage nodes keep the marker too. A revocation needs more than half of them, and a new leader accepts a scoped token once half have answered.
They get a marker only when the tokens change or a leader begins, so the usage, which raises the version every second, adds no flush to their disks.
Of several markers from one lost period, the newest now supplies the lost tokens: a storage node's can be older than an agent's.

**Rejected.** A majority of the agents. A cluster may have one or two, and the loss of a host would then refuse every revocation. Half of the storage nodes are up whenever a database can be read.

**Cost.** `token revoke` reports an error while half of the storage nodes are down, although the token is refused. If more than half are down when a leader begins, only the root token works until they return.

**Tests.** `test_a_revoked_token_is_refused_while_the_nodes_that_know_it_are_down`. `test_a_revocation_is_not_confirmed_before_most_storage_nodes_have_it` replaces the test that stopped the only agent, which a revocation no longer needs.
