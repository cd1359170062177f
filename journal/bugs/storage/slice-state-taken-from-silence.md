# A drain ended before its slices had moved, and a hung slice copy held the log for ever

**Found by** the independent test of the core, with slices.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `node drain` returned during the copying, after a restart of the controller. | A new leader took "not surveyed yet" for "holds nothing". | Until a log member answers, the holders are the nodes that report slices of the volume, and those that have not reported. |
| One hung disk stopped the release of log on all six log members. | A copy asks them to keep the log after its fetch, and went on asking while it made no progress. | It stops asking after 30 s without pages or log. If it recovers, it fetches the pages that have changed. |
| After the loss of etcd, all slices moved onto the six log members. | Only those were registered again, and the planner empties an unknown node. | The controller registers the nodes of a slice map before it plans. |

**Cost.** None.

**Tests.** `test_a_new_leader_counts_slices_before_a_log_member_answers`, `test_slices_stay_on_their_nodes_after_the_loss_of_etcd` and `SlicesTest.ACopyWhoseDiskHangsDuringItsFetchDoesNotHoldTheLog`.
