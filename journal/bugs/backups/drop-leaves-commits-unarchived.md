# A dropped database could not be restored to its last moments

**Found by** the independent test of the operator's tools (1), and a review of the purge (2, 3).

**Symptoms.** (1) After a drop under load, `--at latest` lacked up to four acknowledged commits, and `--at now` failed. (2) After a purge, every time between the last commit and the purge failed.
(3) A purge during a gap deleted the only pages from which the gap's image could be written.

**Cause.** The storage nodes learn of a commit after its client does, and nothing opened a dropped volume again. Only a volume could show that no later commit exists.

**Fix.** [The drop's fencing](../control-plane/drop-does-not-fence.md) settles the log's tail, and a restore of a dropped database waits for that and for the archive. A purge waits until an image and the log reach
the volume's end, and then records that end in a marker.

**Cost.** `--at latest` right after a drop waits a few seconds.

**Tests.** `test_a_drop_under_load_archives_every_commit` and `RestorePointTest.APurgeMarkerShowsThatNoCommitFollowed`. Symptom 3 has no test of its own.
