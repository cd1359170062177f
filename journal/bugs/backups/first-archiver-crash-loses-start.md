# A new database's first seconds could not be restored

**Found by** `test_faults_under_load[storage]`, once, on a busy machine. A restore to a moment 6 s after the database's creation was refused, and no gap was reported.

**Cause.** The archiver wrote the first log objects, and only then the empty image that they start from. The test replaced a storage node at about that time. A successor that finds log without
an image starts a new one, and nothing before its end can be restored. That run's logs do not name the archiver, but killing it at its first log object gave the same error in 3 of 3 runs.

**Fix.** The empty image is written first.

**Cost.** None.

**Test.** `test_the_first_seconds_survive_the_archiving_node`.
