# Restoring etcd deleted history within the retention

**Found by** the independent test of the fleet.

**Symptom.** The retention had been raised since the snapshot. `db status` showed the new one, but the older history was gone.

**Cause.** The leader sent the snapshot's retention to the archiver before it had adopted the newer record.

**Fix.** The task of an unaudited record has an unlimited retention, which storage nodes of every release honor, and one with a retention of 0 holds its log. Waiting for the inventory would not suffice, because that can end without enough answers.

**Test.** `test_the_retention_of_an_etcd_snapshot_is_not_applied`.
