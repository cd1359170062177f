# A standby on a host without room

A standby's host reserves the database's minimum and schedules, but both were checked only against the writer's host. `tests/fault/test_standby_budgets.py`
shows three results on hosts of 16 units, with two databases that reserve 12 each.

| Result | Fix |
| --- | --- |
| The standby overbooked a host that had accepted another database's schedule. | It is not placed there, and is removed when a new schedule or a higher minimum causes the conflict. |
| `node drain` had not finished after 30 s, beside an empty host. `ChooseHost` kept returning the standby's host, which `CheckDestination` kept refusing. | A move skips that host. |
| A crash moved a scheduled database from the host that had accepted the schedule to one that could not honor it. | The compute restarts on its own host. |

None of the rejected options was built.

- Refusing the schedule would let an optional standby block a sale, and no command moves a standby.
- Checking every placed standby in each round costs one pass over all databases for each, twice a second.
- A check of room in `ChooseHost` would also send the failover of a lost host to a cold compute.

A failover of a third database can still overbook a standby's host, as it can any host.
