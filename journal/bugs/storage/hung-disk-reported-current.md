# Copies on hung disks were reported as current

**Found by** the independent test of the core.

**Symptom.** Three nodes' file systems were frozen. Every commit failed, while `db status` showed `ready` with six `current` copies, and no alert fired.

**Cause.** A copy measured its lag against the commit point, which cannot advance without it.

**Fix.** A copy is also lagging while its node's journal has had one write pending for over 2 s. The status and the metrics follow from that.

**Cost.** None. A hung disk shows only once something is written to it.

**Test.** `NodeLimitsTest.ACopyOnAHungDiskIsLagging`.
