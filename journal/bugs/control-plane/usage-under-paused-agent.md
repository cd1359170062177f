# Usage was wrong while an agent was paused

**Found by** the independent test of the fix for [usage without an agent](usage-lost-without-agent.md).

**Symptoms.** If a paused agent and a compute both ended, the pause was not billed. If only the compute ended, it was billed until the agent resumed.

**Causes.** A compute saved its counter only without a connection, and a paused agent keeps that. The agent extrapolated each counter until it read the end of the connection.

**Fix.** A compute saves its counter when the agent's health checks are a second overdue, and reports it when they resume. After a pause, the agent freezes each counter at the pause's start.
It bills the pause once the compute answers a later check, or else reads the compute's file before it starts a successor or removes the directory.

A frozen counter can add a whole pause at once. So a report now takes its totals right after the controller has named the failovers, and hours stay open for 10 s after a pause.

**Rejected.** Saving at all times: 3,000 idle computes would each wake and write every second. Billing the whole pause and taking it back: a reported total cannot fall.

**Cost.** One unsynced write a second for each compute while the agent is silent. Not measured. A compute of an earlier release writes no file, so if it ends during a pause, that pause is not billed.

**Idle computes.** One of one unit is checked only every 5 s, so up to 6 unit-seconds stayed unbilled if it ended before it noticed the pause. The agent now postpones a `timerfd` four times a second, and passes
it to each compute, which watches it with epoll. The kernel wakes them all within a second of a pause, and none otherwise. It costs each compute one descriptor.

| Rejected | Why |
| --- | --- |
| Checking every second | Five times the wake-ups, and health checks are already much of an idle host's CPU. |
| A System V semaphore with `SEM_UNDO`, whose `sem_otime` dates the exit | Sets outlive a killed agent, and the machine has only 32,000. |
| Dating the end of the connection | Lost if the agent is killed too. |
| Billing half of the unknown time | Can bill time that was not served. |

**Tests.** `test_an_idle_compute_that_ends_early_in_a_pause_of_its_agent_is_billed`, `test_the_time_of_a_paused_agent_is_billed_as_it_was_served`, which was an expected failure, `test_an_agent_that_resumes_bills_what_was_served_during_its_pause`, and two of `UsageMeterTest`.
