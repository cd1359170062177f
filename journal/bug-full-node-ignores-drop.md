# A node that one table had filled stayed full after `DROP TABLE`

**Found by** the independent test of storage, with two smaller disks.

**Cause.** Slots are freed only when a whole checkpoint or page copy has succeeded. Both need new slots, and the drop lies in log that the node has no room to reach. Its failing
page copies also kept the peers from becoming idle.

**Fix.** A copy whose disk is full waits until a peer's copy is the smaller one. It then stores only the pages that the peer has freed, which take no slot, and publishes them ahead of its
checkpoint. The page map and the journal get the space for that from a reserve file. No page copy starts while the disk stays full.

**Rejected.** Deleting the copy and rebuilding it is simpler, but gives up a copy of acknowledged commits. Punching the freed pages' slots first needs no reserve, but damages the durable root.

**Cost.** 16 MiB on each node that has a volume above 32 MiB. Another volume's checkpoint can take the released reserve first; the node then needs other free space.

**Test.** `NodeLimitsTest.ANodeThatOneTableHasFilledRecoversAfterItsDrop`.
