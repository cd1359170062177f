# After a swap of names, `restorable` listed times that restored the other database

**Found by** the independent test of backups.

**Cause.** The ranges were those of the database's id, and a restore resolves the name at the requested time.

**Fix.** If any other database has had the name, the ranges are cut to the intervals in which this one had it. That also replaces the special case of a restore in place. `restorable_by_id` has the uncut ranges, and the confirmation of a shorter retention reads those.

**Rejected.** Cutting them always: an import ends with a rename, and would list nothing until its first commit. Listing the moment of the rename: without a later commit, a new cluster cannot restore it.

**What failed.** The first interval was extended back to the creation. The independent test of this fix showed that a reused name is ambiguous until the database is ready.

**Cost.** `db status` looks through all records once.

**Test.** `test_a_listed_time_restores_the_renamed_database`.
