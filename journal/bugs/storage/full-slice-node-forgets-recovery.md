# A slice node with a full disk forgot its promise to a recovery

**Found by** a review of [the promise's first fix](slices-forget-promise-and-damage.md). Its second case was found while reading that code.

**Symptom.** After `db recover`, a slice was unreadable for good: every copy had restarted, followed a log member that the recovery had not reached, and checkpointed abandoned commits.

**Causes.** A node whose disk was full answered the recovery, and stored its promise only once it had room. And a start that could not read the promise, or any record of the volume's slices, went on without it.

**Fix.** A node answers only once the promise is durable. Its file is allocated with the volume's first complete copy and overwritten in place, one half after the other, so that needs no space.
Each checkpoint requires that the file has been read. It counts as damaged only if both halves stay unreadable for 30 s on a working device.

**Rejected.** Asking the log members for their promised epoch after each restart. A forced opening exists because their disks may have been rolled back.

**Cost.** 32 KiB for each sliced database on each node. On a copy-on-write file system, a full node's slices do not count for a recovery until it has room.

**Tests.** The scenarios `restart_full_slices_during_recovery` and `restart_unreadable_slices_during_recovery`. Each lost a page in 4 of 4 seeds before.
