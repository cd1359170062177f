# Tests of sessions and memory assumed states that they had not awaited

Found by reading the tests for races. None of these was seen to fail.

| Test | Race | Now |
| --- | --- | --- |
| Every user of `pause_quorum` | A process runs on until the thread that takes `SIGSTOP` is scheduled, so a commit could still reach its quorum. | It waits until every thread has stopped. |
| `test_session_stays_while_rollback_to_is_refused_repeatedly` | It repeated an `INSERT` until that got 58000, and expected that none of them was saved. | Its rolled-back row has another id. Allowing a row for each 08007 was undone after an independent check, since writes must fail at once after the first. |
| `test_reset_takes_effect_although_other_replies_are_discarded` | Its `SHOW` could run before the read lease was back. | It waits for the quorum. |
| `test_failover_leaves_a_schedule_the_units_that_a_catalog_would_take` | The failover looks for room for the last size, which the autoscaler could have raised beyond the expected host's. | The database has a maximum that fits there. |
| `test_a_disconnect_is_noticed_beside_many_stalled_clients` | A ParameterStatus could come between a command tag and its ReadyForQuery. | It leaves those out. |
