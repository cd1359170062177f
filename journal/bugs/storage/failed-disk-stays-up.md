# A node with a medium error or a hung disk stayed up

**Found by** the independent test of disks.

**Cause.** Abseil maps `ENODATA`, Linux's medium error, to the code that the journal takes for a full disk, so the node retried for ever. It also maps `ENODEV` and `ENXIO` to that of a missing file.
A node whose disk hung answered the controller's polls from memory. In both cases `--replace-after-seconds` never applied.

**Fix.** The disk layer gives those errors the code of `EIO`. A node whose journal write has been in progress for 30 s fails the polls until it ends.

**Rejected.** Exiting for a hung disk. A stall of a shared device, or a paused machine, would then restart every node.

**Slices.** The independent test of this fix found that a node with only slices writes no journal, and so stayed up. While a checkpoint or a fetch is slow, the controller's poll now has the node replace a small file, with the same 30 s.
A timeout on those steps themselves was rejected: a fetch can rightly take hours. An empty journal batch as the probe passed in the simulator, but not with real processes of which only the syncs of directories hung.

**Cost.** Two syncs every 10 s, while such work is slow.

**Tests.** `test_a_medium_error_is_not_taken_for_a_full_disk`, `SlicesTest.ANodeWithOnlySlicesCountsAsDownWhileItsDiskHangsButNotWhileItIsFull` and `NodeLimitsTest.ANodeCountsAsDownWhileItsDiskHangsButNotWhileItIsFull`.
