# A database that was created without a zone did not open after a cold start

**Found by** the independent test of storage. All six nodes were up, and no disk had been lost.

**Cause.** Two nodes that never had the volume look like two wiped ones. Four restarted copies, of which two may be old, are then not sufficient.

**Fix.** The first writer logs the two members that lack the volume, and logs again as soon as it admits one. An opening that finds the first entry in force, and hears from both
that they are empty, needs only the other four. A commit could then be lost only if both were admitted and wiped, and two others were rolled back to before that: four faults,
where three are promised.

**Rejected.** Doing without one of the two answers would lose a commit after three faults, so such a volume waits for all six nodes. Applying the rule to every volume would
have given up cases that wait today.

**Cost.** A new field at the end of a configuration. A node of an older release drops it, and the volume then waits as before.

**Tests.** `CopyIntegrityTest.AVolumeThatAZoneNeverHadOpensAfterAColdStart` and `AVolumeWaitsIfAZoneWasAdmittedAndThenWiped`.
