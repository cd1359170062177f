# A read timed out on a busy replica, or took twice its timeout on a stalled one

Found by the independent test of [the earlier fix](replica-read-is-invisible.md). 0.2.0 gave the writer's rows, after up to twice the timeout.

- **Cause.** Waiting for the CPU did not count as a stall, so the replica's 57014 reached the client although an idle writer could have finished. And a stall was acted on only once the whole timeout had passed.
- **Fix.** While other reads run, every wait of a read counts. It leaves the replica as soon as it has lost a tenth of its timeout, and the writer counts that time.
- **Wrong first.** The earlier fix kept those timeouts, so that an overload of the read-only URL would not reach the writer. But reads without a timeout, and those beyond the replica's queue, went there already, and the writer sheds them in the same way.
- **Rejected.** Leaving after a tenth of the timeout in every case would bound the total, but under a timeout of 1 s no read of over 100 ms would use a replica.
- **Cost.** A busy replica gives the writer the reads that it delays by a tenth of their timeout, also those that it would have finished in time.
- **Remains, and why.** Work that is lost late, to a stall or to a result of over 1 MiB, is either repeated beyond the timeout or ends in an error that the writer would not give. The first is 0.2.0's documented behavior.
  A host whose other processes take the CPU is noticed only if they delay the sampling thread too.
  Meeting both needs the writer to run the read beside the replica from a tenth of the timeout on, which gives it the load that replicas are to take.
- **Tests.** `test_a_busy_replica_does_not_make_a_read_time_out`, and the expected failure `test_read_whose_replica_fails_late_keeps_its_timeout`.
