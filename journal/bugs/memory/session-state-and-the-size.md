# The state of sessions neither grew the database nor obeyed its cap

**Found by** the independent tests of resizing, of the fleet, and of the record of clients' requests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `PREPARE` waited for ever at 1 unit of 64. | All plans counted as droppable, also those that sessions hold. | What a reclaim has failed to drop is demand. |
| Names of prepared statements took 99 MiB at a cap of 56. | They were charged by force. | A name waits for memory first, and gets 53200 when sessions would fill the maximum. |
| An automatic shrink aborted a transaction with notifications, and closed a listener. | Both limits were shares of the present cap. | They are shares of the cap at the maximum. |
| A sort of 2 MB rows failed with 53200. | The merge assumed 32 KiB for each run. | Its fan-in follows the widest record. |
| 1,200 reads of 200 KB stopped the database. | A paused statement kept its output buffer, and queued behind new statements. | The buffer is freed, and the statement queues with the lock holders. |

**Attempts that failed.** None.

**Cost.** A reply of over 8 KiB allocates its buffer again. Not measured.

**Tests.** `test_session_memory.py`.
