# After `db recover` and the loss of the cluster, `latest` had abandoned commits

**Found by** a review of the fix in [restore-of-abandoned-history.md](restore-of-abandoned-history.md). It was a known issue.

**Cause.** Only the archiver marked abandoned log, seconds after the recovery.

**Fix.** The request of a recovery writes a marker, and `latest` fails while one exists and no storage node can settle the question. Once the outcome is stored, the controller marks the abandoned end, and removes the marker.
A marker with the last epoch would need no removal, but that epoch is unknown while the storage nodes are down.

**Limit.** An archive that takes no write for 5 s does not hold up the recovery. The marker follows when it returns. If the cluster is lost before that, `latest` only warns.

**Test.** `test_latest_knows_of_a_recovery_after_the_loss_of_the_cluster`.
