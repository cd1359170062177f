# A controller used an etcd member that had been restored apart from the others

**Found by** the review of the control plane.

**Symptom.** A member that was restored as a cluster of its own answered from its snapshot. A controller that turned to it led a second, stale fleet beside the real one.

**Cause.** The client sent a request to whichever member answered.

**Fix.** `EtcdMembers` compares the members each second, and before the first request. It excludes one whose cluster id or revision disagrees with a majority, and uses none if they
disagree at the start without a majority. Between comparisons, a reply must have the accepted cluster id and at least the highest revision that was seen. `tusker status` shows
`diverged`, and an alert fires.

**Cost.** Each controller reads one key from each member every second, and waits up to 200 ms more for a silent member when it starts. A controller that lists several
members does not start on a cluster of one; the first version did, which the test of this fix found. Not measured.

**Test.** `test_a_member_that_was_restored_alone_is_not_used`.
