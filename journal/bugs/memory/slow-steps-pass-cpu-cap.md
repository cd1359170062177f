# A statement with slow steps used 174% of its CPU units

**Found by** the independent test of the core, with `gcd` of long numerics and with 100,000 releases of advisory locks, at 2 units.

**Cause.** `YieldIfNeeded` read the clock at every 32nd call. With steps of a millisecond or more, a time slice lasted longer than the limiter's longest pause could repay.

**Fix.** After a slice that has overrun eightfold, the fiber reads the clock at every call. The interval doubles back to 32 while the steps are fast. Both statements then used 2.6 s of
the 2.75 s that are allowed in 5 s.

**What remains.** A single step that never yields still runs to its end. That is a limit of cooperative fibers, which the manual states: a signal cannot switch fibers inside a library call or under a
lock, and stopping the thread would stop every session that needs that lock. Only a cgroup could throttle it, and computes run without one. Releasing a session's advisory lock is a linear search from the newest.

**Cost.** A few more clock reads after a preemption. Not measured.

**Test.** `FiberTest.SlowStepsYieldWithoutWaitingForDozensOfThem`.
