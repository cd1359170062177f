# Past hours of usage were lost with etcd

**Found by** the independent test of the fleet. A restore of etcd marked the hours since its snapshot as incomplete, but could not bill them.

**Cause.** An agent discarded an hour once etcd had it.

**Fix.** It writes each closed hour to a file with a rising sequence, together with the controller's samples of stored bytes. etcd stores, for each host, the sequence up to which it has those files.
A restore sets that position back with the data, so the agent sends exactly the files after it, and resumes if it is interrupted.

**Options that were dropped.**

- Sending everything again when `RollbackDetector` notices a restore. That misses a snapshot from the last second before the loss, and a second restore during the resending.
- Copying the whole ledger to every agent. That would cover removed hosts too, but each host would hold the fleet's usage, and a new host none of the past.

**What remains.** A host that was removed or has lost its disk since the snapshot returns nothing. Its hours stay marked.

**Cost.** One read of etcd for each host and report, one file for each host and hour, and two new calls in the node protocol.

**Test.** `test_a_closed_hour_survives_the_loss_of_etcd`.
