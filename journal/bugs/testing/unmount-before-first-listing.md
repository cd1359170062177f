# A test unmounted the archive before the leader's first listing

**Found by** CI, once: `test_a_restore_waits_for_the_directory_and_passes_over_a_damaged_image` could not move the directory back, because a new one with an empty `databases/` was there.

**Cause,** by reading. The first listing of each term creates a missing catalog, since a new archive has none. The test had moved the directory away before that listing.

**Fix.** At first the test waited for a catalog entry of the new leader. It no longer needs to, since [a controller creates the catalog only once](../backups/new-leader-replaces-unmounted-archive.md), and the test's first restore has done that.

**Cost.** None.

**Test.** That test.
