# `--at latest` could not tell a gap from lost objects

**Found by** the independent test of the operator's tools (1), and a review of the design (2, 3).

**Symptoms.** (1) With log after a gap and no complete image, `latest` failed. (2) If the last log objects were lost, it succeeded without their commits. (3) It never said which moment it held.

**Cause.** The archive had only the names of its log objects and images.

**Fix.** An end marker records how far the log went, and a gap marker that the archiver itself skipped some. `latest` ends at a marked gap with a warning,
fails at any other hole, and prints its time.

**Rejected.** Falling back to the last complete range at every hole would turn a lost object into a silently older database.

**Cost.** One more write and removal of an empty object for each batch of log. Older releases ignore the markers. A gap that they left has none, so `latest` still fails there and prints the ranges.

**Tests.** `test_latest_is_the_moment_before_a_gap_until_an_image_follows`, `test_latest_fails_if_the_last_log_object_is_lost` and `RestorePointTest.LatestEndsAtAGapButNotAtALostObject`.
