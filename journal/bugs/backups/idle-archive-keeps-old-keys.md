# Archives kept unencrypted objects, and objects under an old key, for good

**Found by** the independent test of the fixes for key rotation.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An idle database kept the objects from before its new image, past the retention. | Expiry ran only after an image, and only up to the time of the last commit. | Each listing notes when the next image passes the retention, and expiry runs then. |
| A second change of keys without a commit would keep the first key's image. | Only images with a lower start expired. | An earlier image with the same start expires too, after its pages. |
| After `--archive-retention 0`, the gauge was 0 although a restore needed the old key. | Such a database has no archiver. | One of its nodes rewrites its objects under the current key, counts until that is done, and leaves a marker. |

The writer's clock was the second witness that an object had expired, and an idle database has none. There the node's clock must agree with the controller's, the median of the storage nodes', and its own monotonic clock since its start.

**Rejected.** Deleting the objects at a retention of 0: the manual has always kept them until the purge. Only counting them: the rotation could then never finish.

**What failed.** `test_images_are_incremental_and_old_objects_expire` took the expiry of the first log for proof of a second image, and failed once under load. Expiry no longer waits for one, so the test does.

**Cost.** An idle database now loses the history from before its retention, as a busy one always did. With a key, each node lists such a stopped archive once after its start.

**Tests.** `tests/integration/backups/test_archive_keys.py`, and `RestorePointTest.AnImageExpiresAfterAnotherWithTheSameStart`.
