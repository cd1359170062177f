# A test compared replicas' statement counts while the second replica was being placed

**Found by** CI, once: `test_a_replica_has_the_names_of_the_writer` got `{8833: 2, None: 0}` instead of `{8833: 2}`.

**Cause.** Its fixture waits for one of two replicas. The other appeared between the two samples, without having answered anything.

**Fix.** The comparison takes a missing replica for one with a count of 0. A statement on either replica still fails it.

**Cost.** None.

**Test.** That test.
