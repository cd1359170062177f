# A clone listed its source's resizes

**Found by** the independent test of applications. `db history` of an idle clone showed 24 units, so a rehearsal seemed to need them.

**Cause.** The history and its counters are pages of the volume, which a clone copies.

**Fix.** The root page names its owner, by id and by a hash of the name. A database that matches neither starts a new history. The id alone would also empty it in a restore in place.
The source's size is kept as the size that the catalog may need at the start.

**Cost.** 16 more bytes in that page, which earlier releases ignore, and one write when a database first starts on this release. A copy of a moment before that still inherits the history.

**Test.** `test_a_clone_has_its_own_resize_history`.
