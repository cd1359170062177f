# A test unmounted the archive before the leader's first listing

**Found by** CI, once: `test_a_restore_waits_for_the_directory_and_passes_over_a_damaged_image` could not move the directory back, because a new one with an empty `databases/` was there.

**Cause,** by reading. The first listing of each term creates a missing catalog, since a new archive has none. The test had moved the directory away before that listing.

**Fix.** The test waits for a catalog entry of the new leader. Its assertions are unchanged.

**What remains.** A leader cannot tell an unmounted directory from a new archive. That needs a record in etcd that the archive has existed.

**Cost.** None.

**Test.** That test.
