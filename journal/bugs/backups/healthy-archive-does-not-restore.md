# `db status` was healthy while the database could not be restored

**Found by** the independent tests of backups and of the applications.

**Symptom.** A lost catalog entry was never written again, and after the loss of the cluster not even `NAME.ID` worked. `restorable` listed times whose image lacked a pages object, and omitted those before a restore in place.
Only a restore found a damaged object.

**Cause.** The controller probed one entry for all. The ranges came from the names of images and log alone. Nothing read an object back, or listed an idle database.

**Fix.** The controller lists the catalog, reads the entries back in turn, and writes what is missing or damaged. `NAME.ID` needs no entry. A range starts at a whole image, and a restore or an expiry passes over one that is not.
The archiving node lists idle databases in turn, and scrubs every object. It marks a damaged one, which then counts as lost, so the existing repair writes a new image.

The test of this fix found two more cases. A store with its own checksums answers a read of a damaged object with an error, which ended the scrub silently. Three errors now count as damage, if another key can be read after each.
And nothing marked damage after the loss of the cluster, so a restore now marks a pages object, and the next one uses an earlier image.

| Rejected | Why |
| --- | --- |
| Delete a damaged object | A wrong read would destroy a good one. A restore still tries a marked object if nothing else reaches its time. |
| Accept any time up to a later image, which the ranges listed | An archiver whose clock is ahead would let a restore skip the wait for the log. The ranges now end at the last commit. |

**Cost.** An idle cluster sends about four requests every 10 s from the controller, and two from each archiving node. The scrub averages less than one object and 64 KiB a second for each database, until its interval reaches a week.

**Tests.** `test_archive_repair.py`, `test_restorable_has_the_times_before_a_restore_in_place`, `RestorePointTest.AnIncompleteImageIsNeitherChosenNorListed`.
