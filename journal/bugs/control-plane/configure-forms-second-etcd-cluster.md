# Added etcd machines formed a second cluster

**Found by** the independent test of the operator's tools: after going from one etcd machine to three as the manual says, two controllers led at once.

**Cause.** `tusker configure` always wrote the settings of a new cluster, of which the two new members were a majority.

**Fix.** Members of an earlier run keep their settings. Later ones get `ETCD_INITIAL_CLUSTER_STATE=existing`, and the command prints their `etcdctl member add`.

**Cost.** That step is manual. A controller still does not compare the cluster ids of its etcd members.

**Test.** `test_added_etcd_members_join_the_existing_cluster`.
