# Fences and rebuilds waited for other volumes, and adoptions collided

**Found by** the independent tests of the operator's tools, as leads from reading.

**Symptoms.**

1. While a dropped database was being drained, another's fence or rebuild waited up to 15 s. `db drop` then exited silently before its fence.
2. `db rebuild` was refused if a change of members was pending, four old members were up, and only three next ones.
3. After a restore of etcd from before a name changed hands, the controller could lose its leadership.

**Causes.** One round opened all volumes, and ended with the slowest. The rebuild counted only the old members. Two concurrent adoptions wrote one record.

**Fix.** Each volume has its own fiber, and fences and rebuilds have their own slots. A drop that is not fenced in time says so. Three next members also permit a rebuild; the
opening still requires sufficient copies of both sets. An adoption waits until the name's holder has been adopted, and real conflicts go one at a time. The test of this fix found that
a cycle of renames still counted as a conflict, whose interim generation fenced a serving compute; the outdated holder now gives up its name in etcd only.

**Cost.** Up to 64 open volumes instead of 32. Not measured.

**Test.** `test_a_restore_from_before_a_name_changed_hands_closes_no_session` for the third. The first two have none; the second was not reproduced.
