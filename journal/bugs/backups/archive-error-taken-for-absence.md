# After 8 s of S3 errors, a restore had another database's rows

**Found by** the independent test of the external interfaces.

**Symptom.** Two databases had swapped names, and the cluster was lost. A restore to a time before the swap met 503 while it was planned, and exited with 0 and the rows of the other database.

**Cause.** Reading a name history gave "none" for every error, which means "written by ce991b7". A second read of the same object succeeded, and the two answers together removed the right
database from the candidates. `HasKey` was false after an error too, and an unmounted directory gave the status of a missing object.

**Fix.** `Backend` returns absence as a value and never as a status. A history is read once for each decision, and any error fails the search (`CatalogReader`).
The same mistake was in the inherited retention, the check for an expired archive, the search for a replaced database, and the completion of a multipart upload.
A 403 for a missing key, which a policy with a prefix condition causes, is settled by a listing of that key.

The first version let one unreadable copy of a history block the restore, as the test of this fix found. Either of its two objects now suffices.

**Cost.** One more `statvfs` for a missing file.

**Tests.** `test_an_outage_does_not_make_a_restore_select_a_namesake`, `RestorePointTest.AnUnmountedArchiveIsNotAnEmptyOne`.
