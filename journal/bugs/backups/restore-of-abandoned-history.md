# `--at latest` restored the history that a recovery had abandoned

**Found by** the review of restores after `db recover --accept-data-loss`.

**Symptom.** Until the recovered database had a new image, `db restore --at latest` exited with 0 and had commits that its source had given up.

**Cause.** `latest` was the end of the last restorable range, and nothing compared that end with the volume's history.

**Fix.** The controller asks the copies whether their history continues the restore's end. If not, it waits for the new image, or fails and prints the time that restores
the abandoned commits on purpose. The archiver writes an `abandoned` marker, which gives the same error after the loss of the cluster.

**Cost.** One call to each storage node for such a restore, and a new empty object that earlier releases ignore. Not measured.

**The first fix failed open.** Its test failed once on a loaded machine. The check counted a node that did not answer, or that the controller had not heard from since
its restart, as one that had abandoned nothing. Asking for longer would only have narrowed that. Refusing whenever the nodes are silent would have blocked the restore after every loss
of them. So the database's record now notes that a recovery was requested, and then the volume's last opening. A restore needs the copies only between the two, and then requires
enough of them to intersect every write quorum. If the whole cluster is lost before the marker is written, `latest` is still the abandoned end: the recovery is among the unarchived last seconds.

**Tests.** `test_latest_is_not_the_history_that_a_recovery_abandoned` and `test_latest_knows_of_a_recovery_while_the_storage_nodes_are_down`.
