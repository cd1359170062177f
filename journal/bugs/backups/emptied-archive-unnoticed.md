# Nothing noticed that the archive had been emptied

**Found by** the independent test of backups. After the archive's disk was replaced, nothing was restorable for up to a day, with no lag, error or alert.

**Cause.** An archiver listed its objects once, and the controller its entries once in each term.

**Fix.** An archiver that writes checks its last object each time, and lists all of them every 10 s plus 5 ms for each object. An idle one lists when the controller asks: after it had to
write the database's entry anew, or when `db status` or a purge finds objects missing. The controller probes one entry every 10 s.

An archive that vanished during a write also got its directory created again, on the file system below the mount point. The write now checks for the archive first.

**Cost.** Those listings, and one request every 10 s for the whole cluster.

**Test.** `test_an_emptied_archive_is_filled_again_while_the_database_is_idle`.
