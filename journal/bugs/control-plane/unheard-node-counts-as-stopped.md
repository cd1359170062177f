# A node that nobody had asked counted as stopped, or as up

**Found by** the independent tests of the fleet and of the operator's tools, by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Just after a change of leader, `node remove` forgot a running agent, and `node drain` could return before the host had reported its usage. | A node that had yet to register was taken for one that is down. | Both wait until it has answered, or has been silent for 2.5 s. |
| The local `tusker status` showed a hung standby controller as `up`. | It only checked that the process exists. | It probes the controllers, like the remote status. |

**Cost.** One request to each controller for a local status, which takes 2 s if one hangs.

**Tests.** `test_a_new_leader_does_not_forget_a_node_that_has_yet_to_register`, `test_the_local_status_shows_a_standby_controller_that_hangs`. The drain has none.
