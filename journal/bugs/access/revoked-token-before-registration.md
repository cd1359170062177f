# A revoked token worked for a second after a restore of etcd

**Found by** the independent test of the operator's tools, with the snapshot from before an upgrade. An `admin` token was accepted for 0.1 to 0.9 s, long enough to create another.

**Cause.** The leader asked only the agents that the restored etcd listed as able to keep a marker. That snapshot lists none, nor does one from before the present agents had joined.

**Fix.** A scoped token waits until every agent that has registered was asked. While none has answered, it also waits until the agents have had 2.5 s to register.

**Cost.** Those 2.5 s after a change of leader, in a cluster in which no agent of this release answers.

**Test.** `test_a_revoked_token_is_refused_before_the_agents_that_a_snapshot_lacks_register`.
