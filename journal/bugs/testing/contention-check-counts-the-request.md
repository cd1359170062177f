# The contention benchmark counted a schedule's notice from before it was accepted

**Found by** a full CI run, in which `test_ten_onsales_share_a_host_that_is_too_small` failed "the scheduled databases had their
units". One had a mean of 2.0 of its 3 units, two others had 3.0 and 2.9, the loads took 90 s and the p99 was 13 to 14 s.

**Cause.** The check gives a full host 5 s to free the units. It counted them from before the request that makes the schedule. That
request waits for etcd, and no host knows of the schedule until then. That run left no timings, so this is the only cause that was
reproduced, not a proof that it had no other.

| Fault, one run each | Old check | New check |
| --- | --- | --- |
| etcd paused for 5 s, and for 7 s, just before the second schedule | Both failed, with means of 2.1 and 2.5 units | Both passed |
| All storage nodes paused for 7 s at that moment | Passed | |
| Everything on 3 CPUs, with a saturated disk: loads of 90 s, p99 of 11 to 12 s | Passed | |
| Each `fsync` of the agent delayed by 6 s | Passed | |

**Fix.** The 5 s count from the reply. A last reading is always taken after them; before, a schedule that began after the last
sample passed unchecked. The product is unchanged.

**Why the earlier check is not restored.** To meet it while etcd is slow, a host would have to take units from other databases for a schedule that is not stored yet, and that a
failed write or a change of leader can still discard.

**Wrong guesses.** A schedule lasts 48 hours, so it does not end early. Page reads in flight did not delay a shrink: with 64 readers
and a round trip of 100 ms to storage, a neighbor gave up two units within 0.3 s.

**Not examined.** `HostBudget::PlanShrinks` asks the same largest databases in each review, so one that cannot shrink delays a schedule although
another could give way. No run showed that.
