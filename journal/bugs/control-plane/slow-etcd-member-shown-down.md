# A slow etcd member was shown as down

**Found by** CI on a loaded machine: directly after `tusker up`, the status had `etcd-3` as `down`.

**Cause,** by reading. A comparison waits only 200 ms for the members behind the majority, and marked the others as down. `up` also returned before a member that had started last was compared.

**Fix.** A member is down only once a read of it has failed or timed out. `up` waits up to 3 s for the members.

**Cost.** A hung member shows as down 2 s later.

**Test.** `test_a_member_that_is_slower_than_the_others_is_up`.
