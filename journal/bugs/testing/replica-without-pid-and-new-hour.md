# Two races in tests: a replica without a pid, and a new hour

**`test_a_stalled_replica_does_not_make_a_read_time_out`** signaled both replicas once the first had answered a read. In 1 of 25 runs under load, the second was listed but had no pid yet. The fixture now waits for both.

**`test_a_closed_hour_survives_the_loss_of_etcd`** failed once, when the new leader started 0.15 s after a full hour and restored the record of the purged database. The test left rows without unit-seconds out of
the expected ones, but not out of the actual ones. A row with only stored bytes for the new hour would explain the failure. That is from the logs and from reading, and was not reproduced. Both sides now have the same filter.
