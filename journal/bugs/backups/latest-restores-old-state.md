# `--at latest` restored an arbitrarily old state

**Found by** the independent test of backups.

**Symptom.** After `--archive-retention 0`, or with a full archive, `--at latest --in-place` replaced a serving database with an old state, without a warning. With a healthy archive it lacked the last seconds.

**Cause.** The archive's end was compared with the volume's only for a dropped source.

**Fix.** `latest` asks the storage nodes first, and waits while the archive's log or image advances. It fails if any copy has later log, and prints the time that restores the archive's end.
If the nodes cannot prove the end, as after the loss of the cluster, it warns.

**Cost.** It waits for the archiver's next object, which takes up to 5 s, and 10 s for storage nodes that are lost.

**Test.** `test_latest_has_every_acknowledged_commit_or_fails`.
