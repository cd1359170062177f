# Copies on a full disk were `current`, and a node could not start on one

**Found by** the independent test of storage, where every commit failed beside six current copies, and by an audit of the simulator, which restarted such a node itself.

**Cause.** A copy's lag was its distance to the commit point, which does not move without a quorum. A start failed at the first refused write of the identity file.

**Fix.** A copy lags while the disk refuses the journal, or the checkpoint that its appends wait for. A node with data starts on a full disk, and a new one waits for space. The
simulator now fails a run in which a full disk stops a node. It costs nothing.

**Tests.** `NodeLimitsTest.ACopyOnAFullDiskIsLagging` and `ANodeThatStartsOnAFullDiskWaitsForSpace`.
