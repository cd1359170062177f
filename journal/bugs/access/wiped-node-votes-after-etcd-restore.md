# Nodes with new disks brought back a revoked token or a replaced password

**Found by** the independent test of the operator's tools. Each case needs a restore of etcd from a snapshot that precedes the change.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `node replace` of each storage node in turn, none had the list of tokens. With the agent gone too, a revoked token worked for good. | The leader compared a node's list again only if it had seen that node as down, which a quick restart avoids. | It also does so when the boot id changes. |
| Two nodes had missed a revocation, one was wiped, and three were down. The token worked until those returned. | The wiped node counted toward the half that a leader must hear. | Until the leader's first publication, a node without a list counts only if every node answers, or none has a list. |
| The same for `db password`. After two more changes of the record, the old password stayed for good. | Only a leader sends a record, so a copy that the writer had rebuilt was trusted and had none. It confirmed the snapshot's. | With three members silent, such a copy confirms nothing. `db rebuild` still works then. |

Four more cases were fixed later:

| Symptom | Fix | Rejected |
| --- | --- | --- |
| Two nodes missed the password, two others were rebuilt without a leader, and the last two were down at the restore. | A rebuilt copy asks its peers for the record, and takes the newest of three that have one (`storage/catalog_fetcher.h`). It uses the status request, so the protocol is unchanged. That takes a round trip beside the rebuild, and does not delay the copy's admission. | Refusing the votes of all copies without a record: a database that was created during one zone's outage could not fail over during the next zone's. A fiber for each batch of copies broke the node's bound on fibers in the simulator. |
| With three members silent and one rebuilt, `db drop --purge` accepted the snapshot's name, and a restore in place its password. | The same. These two also no longer count a copy without a record. `db rebuild` still does, having no other way to proceed. | |
| A revocation counted a majority of today's nodes, and a restored leader half of the snapshot's. After nodes were added, the two need not intersect. | A marker names the storage nodes. Most of the previous ones must have it before a revocation counts on the new ones. A leader that finds a lost marker suspends the earlier tokens until half of that marker's nodes have answered. | Allowing only two absent nodes would refuse every revocation in a larger fleet's zone outage. Registering the marker's nodes would revive removed ones. |
| If only wiped nodes answered, they counted, like those of a new cluster. | etcd's record shows that a marker has been published. | |

**Cost.** One more exchange for each restart of a storage node, not timed. If most nodes that have the list are silent, adding new ones no longer ends a new leader's 503 for scoped tokens.

**Tests.** `test_wiped_node_votes.py`.
