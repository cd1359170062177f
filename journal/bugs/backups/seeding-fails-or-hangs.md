# A clone or restore hung behind one disk, and failed in a change of leader or beyond 256 at once

**Found by** the independent test of disks, and the review of the documents.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A clone of 2 MB had not ended after 130 s. | The node with the hung disk answered from memory, and the controller waited for the slowest copy. | A copy is left out if four are in a later stage and it has not advanced for 15 s, or for an eighth of the time so far. |
| A change of leader deleted the new database. | Only the leader's memory had the plan. | The record has the end LSN, which is stored before any node gets it. The next leader polls the nodes. |
| The 257th failed. | A queue on a node could deadlock, so the node refused. | The controller admits a seeding on all six nodes at once, and plans a clone again after its wait. |

The next leader sends no origin, so it starts nothing. With the origin, a record from an etcd snapshot could build a second volume under the id of a database that has since moved to other nodes.
A failure is reported only once the record is marked for purging, so that no leader can finish it afterwards.

**Not resumed:** a seeding that still waits for its turn, and a restore in place. A command line of 0.2.0 reports a failure after 10 s without a leader, and the database must not be replaced after that.

**Cost.** One more write to etcd for each clone or restore.

**Tests.** The last three of `test_clone.py`. The first replaces the case that expected the failure.
