# A test waited 30 s for a checkpoint that is due after 30 s

**Found by** a log of how much of its timeout each `wait_until` used. The first wait of `test_a_closed_hour_survives_the_loss_of_etcd` took 26 to 28 s of its 30 in every run.

**Cause.** It waits for stored bytes in the bill, which are those of the last checkpoint. An idle volume gets that in the second sweep of its node, 30 s after the node's start.
The margin was only the time that the cluster took to start, so a faster machine had less of it.

**An attempt that failed.** A clone has its pages at once. But they are counted in the background, and in 2 of 15 runs its size was 0 until the same sweep.

**Fix.** That wait, which only prepares the test, allows for the storage node's schedule: 45 s of redo and one sweep. The assertions are unchanged.

**Cost.** None.

**Test.** That test.
