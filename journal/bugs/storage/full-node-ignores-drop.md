# A node that one table had filled stayed full after `DROP TABLE`

**Found by** the independent test of storage, with two smaller disks.

**Cause.** Slots are freed only when a whole checkpoint or page copy has succeeded. Both need new slots, and the drop lies in log that the node has no room to reach. Its failing
page copies also kept the peers from becoming idle.

**Fix.** A copy whose disk is full waits until a peer's copy is the smaller one. It then stores only the pages that the peer has freed, which take no slot, and publishes them ahead of its
checkpoint. The page map and the journal get the space for that from a reserve file. No page copy starts while the disk stays full.

**Rejected.** Deleting the copy and rebuilding it is simpler, but gives up a copy of acknowledged commits. Punching the freed pages' slots first needs no reserve, but damages the durable root.

**Cost.** 16 MiB on each node that has a volume above 32 MiB.

**Open.** Other volumes can take the released reserve first, and the node then needs other free space. The simulator shows it with four volumes, and not with one. Keeping their checkpoints and
catch-ups back while the reserve is lent did not help. By the code, their records that are queued in the shared journal take it too. The journal would have to write only the freeing volume's records, and prewrite
no segment, until that volume has punched its first holes. That was not built. `ADropFreesAFullNodeOnlyIfNoOtherVolumeTakesTheReserve` expects the failure.

An untested design: `DiskReserve` lends to one volume, with an expiry that each freed leaf renews. Meanwhile the journal takes only that volume's records and those of volume 0, and page copies and checkpoints
fail at once, the borrower's too. They must not wait, since they hold the store's mutex, which punching holes needs. Another volume's `kNothing` record must not pass its earlier records.

**Test.** `NodeLimitsTest.ANodeThatOneTableHasFilledRecoversAfterItsDrop`.
