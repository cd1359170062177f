# A probe without an address stopped the controller's loop

**Found by** the fleet simulator: seed 7000667 of `random`, and 7000936 of `standby_under_random_faults`, never ended.

**Symptom.** By the code, a real leader would use a whole core, and do nothing else, for 3 s during a failover.

**Cause.** The controller knew no address of the compute, and a second query of the storage nodes returned none either. The two empty addresses were equal, so the compute counted as running, and the loop that repeats its probe never parked.

**Fix.** Only a compute with an address can count as running. It costs nothing.

**Test.** `FleetSimulationTest.AProbeWithoutAnAddressEnds` replays the first seed, so a change of the random schedules can make it miss this path.
