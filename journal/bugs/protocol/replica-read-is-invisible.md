# A read on a replica had its own timeout, and the writer could neither show nor cancel it

Found by the independent test of replicas, by the review of the manual, and by the independent test of the earlier fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A replica that was paused for 0.3 s answered 57014 to a quick read. 0.2.0 gave the writer's rows. | The fix for doubled timeouts trusted each timeout of a replica. | The replica samples every 10 ms whether its process runs and whether the read waits for a page. If that took a tenth of the timeout, the writer runs the read. |
| A timeout of 6 s took 11 s. | The replica gave up after 5 s, and the writer began anew. | Under such a timeout the replica gives up after a tenth of it, and the writer counts that time. |
| `pg_stat_activity` showed the session as idle, and `pg_cancel_backend` did nothing. | The writer knew nothing of the read. | After 20 ms the gateway reports it to the writer, which forwards a cancel with the read's number. |

- **Rejected.** Counting the whole attempt: under a timeout of 10 s, a read of 6 s would fail because it had first spent 5 s on a replica. A replica cannot simply go on, since the writer holds its snapshot for at most 10 s.
  Reporting every read would give the writer the load that replicas are to take.
- **Cost.** A timer and a copy of up to 1,200 bytes for each routed read, and two link records for one of over 20 ms. Under a timeout of 10 s, reads of 1 to 5 s now run on the writer.
- **Limit.** A read that returns over 1 MiB, or whose replica stalls or is lost, can take up to twice its timeout. That is preferred to an error that the writer would not give.
  A [busy replica](busy-replica-times-out.md) was fixed later.
- **Tests.** `test_the_writer_shows_and_cancels_a_read_on_a_replica`, `test_a_read_with_a_long_timeout_leaves_its_replica_while_the_writer_has_time`, `test_a_stalled_replica_does_not_make_a_read_time_out`.
