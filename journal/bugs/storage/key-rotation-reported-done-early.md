# A key rotation was reported as done while a file or the newest backup needed the old key

**Found by** the independent tests of storage, disks and backups. Whoever then discarded the key lost a node's copy, or the restore to the present.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one failed read at a start, `files_with_old_key` reached 0, and the node later refused to start without the old key. | An unreadable header, or a failed listing, counted as nothing to replace. | The roots supply the keys of run files. Any other file with an unknown key counts, and a failed listing fails the start. |
| `archives_with_old_key` was 0, and `--at latest` needed the old key. | A node with the old key took over after the new image, and wrote log. Only the image's key was checked. | A log object's name has 16 bits of its key's id. Every listing checks the newest image and the log after it, and a mismatch causes an image. |
| The same gauge was 0 on a node that had just restarted. | It counted the archivers, of which there were none yet. | It is 1 until a controller has called, for 5 s after an unfinished task has left, and until the listing after an image or a silence of the controller. |

Log objects of 0.2.0 have no tag, so each encrypted database with log after its newest image gets one incremental image after the upgrade. That also repairs the archives that this bug has left.

**Rejected.** Reading the log objects to learn their keys, which is up to the volume's size at each change of archiver. Using the whole key id: the name has 32 free bits, and two archivers
that write the same range at once must not choose one name. So the log of another key goes unnoticed for one pair of keys in 65,536.

**Cost.** One read of a manifest for each listing of an encrypted archive.

**Tests.** `KeyRotationTest.AFileWhoseHeaderIsUnreadableAtTheStartCountsAsHavingAnOldKey` and `ArchiverTest.LogUnderAnOldKeyAfterTheNewestImageCausesAnotherImage`.
