# `db recover` was refused before a new archive had its catalog

**Found by** CI, in one run of `test_recover_resumes_a_live_writer_with_four_restarted_nodes`: "the archive cannot record it: statvfs .../databases: No such file or directory".

**Cause.** A leader creates the catalog's directory in its first round, after 0.5 s. The first leader had stopped before that, and the command reached the second before its own round.

**Fix.** The write of the recovery's marker is repeated while that directory is missing, within its existing timeout.

**Cost.** With an archive that is not mounted, the refusal takes 8 s.

**Test.** That test, which shows the race only now and then.
