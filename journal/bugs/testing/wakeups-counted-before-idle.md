# A test counted a writer's wake-ups before the compute was idle

**Symptom.** `test_a_new_leader_does_not_wake_an_idle_writer` counted 3 wake-ups of the volume thread on a busy machine, and allows 2.

**Cause.** The test began to count after 1.5 s without a wake-up. But 5 s after its last work a compute returns its unused memory grant, once. `strace` shows
one wake-up to send that report and one for the check with which the agent follows a report. The periodic health check, every 4 to 5 s, is the third.
On a quiet machine the test ended just before the fifth second. With its start delayed by 0 to 2.8 s, it counted 3 in 3 of 12 runs, and in 2 of 4 runs that
started no new leader at all. c96bea4 has only the periodic check there, and counted at most 1 in 16 runs. Afterwards both versions wake once every 4 to 5 s.

**Wrong guesses.** Archiving by default and the watchdog timer for a paused agent: neither caused a wake-up in the traces.

**Fix.** The test first waits until the size controller sleeps, which it does only after the grant is returned. The limit and the counted interval are unchanged.
It passed 112 of 112 runs, 24 or 32 at a time. With a controller changed to announce every storage node as restarted, it failed 9 of 9.

**Rejected.** A higher limit would hide a probe of the storage nodes. A fixed delay would repeat the grant's hold time and race with it on a busy machine.
Omitting the agent's check after a report would save one wake-up for each idle period, and delay the checks of a compute that has become active.
