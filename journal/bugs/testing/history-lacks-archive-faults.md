# No history had S3, a restore in place, a key rotation, a policy or an exclusion constraint

**Found by** the review of why CI had missed the bugs in backups.

**Cause.** The history checker restored only from a healthy directory. The one history with S3 had a single client and eleven rows.

**Fix.** Three new faults give a run an encrypted archive in MinIO, behind the fault proxy: replacing all six storage nodes in an outage, crashing the writer, the archiver and the leader in one, and rotating the key.
Each such round also restores in a new cluster with only the newest key, and in place while the controller is killed. Four more clients book ranges under a policy and an exclusion constraint.

| Programs | Run | Violations |
| --- | --- | --- |
| 3571bf99 | CI's | A restore fails for a gap. |
| 3571bf99 | One round of `rotate_key`, seed 13 | One reply of S3 is taken for another, and the restore in place fails with its leader. |
| The present ones | CI's, and six rounds with seeds 11 and 12 | None |

The bookings found nothing in either release, so only `test_bookings_must_obey_their_policy_and_constraint` shows that their checks can fail.

The round's checker assumes one history, so the restore in place has clients and checks of its own, in `replacement_load.py`.

**Not covered.** Clock differences stay in `test_every_restore_of_a_faulty_history_is_exact_or_fails`.

**Cost.** One test of 67 s on a loaded machine.

**Test.** `test_restores_from_a_faulty_encrypted_archive_beside_bookings`.
