# Large values kept their disk space, or their share of the quota

**Found by** the independent test of storage.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `DROP TABLE` returned nothing of values of 4 to 8 KB. | A value's directory holds data too, and went into the free list as it was. | A value of up to 64 data pages is freed page by page, and its directory is zeroed. |
| Deleted and replaced values kept their space. | Only a drop zeroed the data pages. | Purge moves the value to a slot of the allocator, zeroes it and then frees it (`OverflowDisposal`). |
| So did values whose insert or update was rolled back. | The rollback only freed them. | It uses `OverflowDisposal` too. |
| Failed inserts filled the quota of an empty database for good. | An abandoned value waited for the next large write in the same slot, which the quota refused. | Purge frees abandoned values, and so does a check of the quota before it fails. |

**Cost.** One redo record for each page of a deleted value. Not measured. A rollback of large values writes as many.

**Tests.** `test_removed_large_values_give_their_disk_space_back` and `BufferPoolTest.AbandonedOverflowValuesDoNotCountTowardTheQuota`. The simulator's check for leaked pages no longer
frees abandoned values itself.
