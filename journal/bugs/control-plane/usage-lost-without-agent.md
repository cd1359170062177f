# Usage was lost if a compute ended while its agent was down

**Found by** the independent test of the fix for [usage around host failures](usage-around-host-failures.md).

**Cause.** Only the compute's memory had its counter since the agent's last save.

**Fix.** While it has no agent, a compute writes its counter to a file in its directory every second. A starting agent bills it, unless its own state is further.

**Rejected.** Extending the controller's estimate by its probes: under the agent's meter, a restarted agent's lower total swallows it, and under another it is billed twice after a mere pause.

This fix missed [a paused agent](usage-under-paused-agent.md).

**Cost.** One unsynced write a second for each compute, only while the agent is down. Not measured.

**Test.** `test_time_without_an_agent_is_billed_if_the_compute_ends_first`, which was an expected failure.
