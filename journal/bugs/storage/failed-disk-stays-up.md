# A node with a medium error or a hung disk stayed up

**Found by** the independent test of disks.

**Cause.** Abseil maps `ENODATA`, Linux's medium error, to the code that the journal takes for a full disk, so the node retried for ever. It also maps `ENODEV` and `ENXIO` to that of a missing file.
A node whose disk hung answered the controller's polls from memory. In both cases `--replace-after-seconds` never applied.

**Fix.** The disk layer gives those errors the code of `EIO`. A node whose journal write has been in progress for 30 s fails the polls until it ends.

**Rejected.** Exiting for a hung disk. A stall of a shared device, or a paused machine, would then restart every node.

**Slices.** The independent test of this fix found that a node with only slices writes no journal, and so stayed up. While a slice's checkpoint or fetch has lasted over 2 s, each poll of the controller now
starts an empty batch. A timeout on those steps themselves was rejected: a fetch can rightly take hours.

**Cost.** One journal write of 4 KiB for each poll, while a slice is that busy.

**Tests.** `test_a_medium_error_is_not_taken_for_a_full_disk`, `SlicesTest.ANodeWithOnlySlicesCountsAsDownWhileItsDiskHangsButNotWhileItIsFull` and `NodeLimitsTest.ANodeCountsAsDownWhileItsDiskHangsButNotWhileItIsFull`.
