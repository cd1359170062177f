# A BEGIN failed inside a pipeline, and a missing statement opened a failed block

Found by the independent test of the fix for failed `BEGIN` statements, and by the review of the manual.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `COMMIT`, `BEGIN` and a statement, pipelined during a lost quorum, got three 08007. postgres.js never frees a connection whose `BEGIN` has failed. | Only a `BEGIN` at the end of the input had output of its own. | Discarding keeps the reply to a request that has only run a `BEGIN`. Its block is failed, and the next request has the error. |
| After a lost preparation of a named `BEGIN`, executing an unrelated missing name left an autocommit client in a failed block. | The lost names were a Bloom filter of 14 bits. | The database keeps their hashes, up to 16 for a session, and images carry them. The filter remains for earlier releases and beyond that number. |

- **Rejected.** Giving every `BEGIN` its own output would make each pipelined transaction wait for the previous one's flush. Only the preparation of a named one gets that, because its statement would be undone.
- **Cost.** One such wait for each prepared `BEGIN`. A session with a lost name takes 192 bytes more.
- **Tests.** `test_begin_in_the_middle_of_a_pipeline_does_not_fail`, `test_only_the_name_of_a_lost_begin_opens_a_failed_block`.
