# Nodes with new disks brought back a revoked token or a replaced password

**Found by** the independent test of the operator's tools. Each case needs a restore of etcd from a snapshot that precedes the change.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `node replace` of each storage node in turn, none had the list of tokens. With the agent gone too, a revoked token worked for good. | The leader compared a node's list again only if it had seen that node as down, which a quick restart avoids. | It also does so when the boot id changes. |
| Two nodes had missed a revocation, one was wiped, and three were down. The token worked until those returned. | The wiped node counted toward the half that a leader must hear. | Until the leader's first publication, a node without a list counts only if every node answers, or none has a list. |
| The same for `db password`. After two more changes of the record, the old password stayed for good. | Only a leader sends a record, so a copy that the writer had rebuilt was trusted and had none. It confirmed the snapshot's. | With three members silent, such a copy confirms nothing. `db rebuild` still works then. |

**Still open,** each with an expected failure in `test_access_issues.py`:

- Two nodes miss the password, two others are rebuilt without a leader, and the last two are down at the restore. Refusing those votes too was rejected: a database that was created during one zone's outage looks the same
  during the next zone's, until the next inventory, and could not fail over. The rebuild would have to copy the record, which is a change of the storage protocol.
- A revocation counts a majority of today's nodes, and a restored leader half of the snapshot's. After nodes were added, the two need not intersect. The token works until the other nodes or an agent answer.
  Allowing only two absent nodes would close that, but would refuse every revocation in a larger fleet's zone outage.

The independent test of these fixes found two more, which have no test. If only wiped nodes answer, they count, like those of a new cluster. And with three members silent, `db rebuild` and a restore in place still trust a rebuilt copy,
and so keep the snapshot's password: the first has no other way to proceed. `db drop --purge` then accepted the snapshot's name too, in one run, after which the database came back with its three nodes.

**Cost.** One more exchange for each restart of a storage node, not timed. If most nodes that have the list are silent, adding new ones no longer ends a new leader's 503 for scoped tokens.

**Tests.** `test_wiped_node_votes.py`. All three fail without the fixes.
