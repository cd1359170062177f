# Status and metrics looked healthy during faults

**Found by** the independent tests of the fleet and of applications.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ready`, with six current copies, while every commit failed | The compute's fault was discarded if the controller itself reached four copies. | The compute's word counts, in the status and in the gauge of spare copies. |
| A local `tusker status` showed a hung node as `up` | It looked only at the process. | It shows the controller's state. |
| Six crashes with a standby did not raise `tusker_compute_exits_total` | The count belonged to the compute, which the promotion removed. | The agent keeps it for an hour, and the alert sums the hosts. |
| `tusker top` showed no load for reads on replicas | It had only the writer's counters. | It has their rate too. |
| `db resize --wait` never returned during a schedule | It compared the configured minimum with the scheduled one. | It accepts a higher one, and fails if another command has changed the bounds. |
| `db rebuild` waited silently after a cold start | The opening's reason reached only the log. | The status has it, and each command that waits prints it. |

None has a cost. **Tests.** `test_fleet_reports.py` and `test_blocked_recoveries.py` in `tests/integration/control_plane`.
