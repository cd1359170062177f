# An idle database ignored a lower minimum

**Problem.** An idle database stayed at 12 units after its `min_units` was lowered or its schedule was canceled. Release c96bea4 shows the first case after 12 s without load.

**Cause.** A settled size controller sleeps without a timer. An assignment wakes it, and resets the time of the last step so that the sleep does not dilute the next sample. The autoscaler's step is then
less than 10 ms old, and is skipped unless the size is out of bounds. So the controller still counted as settled, and slept again.
The first guess was that the assignment did not arrive, but a higher minimum took effect at once.

**Decision.** A lower minimum clears the settled state, so the step follows within a second. Forcing the step at once would sample CPU use over about a millisecond: one such sample of an idle database read 0.24 cores.
