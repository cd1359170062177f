# Two unexplained errors of the runs on separate machines

Both were examined by reading the code of those runs. Their records no longer exist, and neither was reproduced.

## 279 errors with 40001 that were not counted as a crash's

In the [on-sale with four takeovers](../../separate-machines-format-3.md) at `5ef25d7e`.

- The crash's 40001 had one source and one text, which contains the words that the benchmark looks for. The benchmark passes on the whole message. So those 279 were not the crash's.
- Most other sources need a schema change, a deferrable key or `SERIALIZABLE`. The likely one is the conflict check at `REPEATABLE READ`, which the on-sale's hot rows pass only because statements are rerun.
- That check is known to fail needlessly when conflicts outlast a statement's attempts, when locks share a stamp, or when memory is short for exact reads. The backlog of up to 25 s after a takeover favors all three. Which one applied is not known.

Such a transaction is rolled back, and the run found exactly the acknowledged orders. Nothing points to resumption.

## A connection that closed in the `ROLLBACK` after a 58000

In the [history of `eb9b04c`](../../history-checker.md), 0.2 s before a power loss.

- That compute closed a session only for a termination, an idle timeout, a malformed message, a failed `BEGIN` that the gateway had answered, or its own exit. A discarded reply closed none.
- The recorder sets `is_disconnected` after that `ROLLBACK`, but keeps the time of the error before it. It also closes the connection itself if the `ROLLBACK` gets any error.

So a `ROLLBACK` that was still unanswered at the power loss gives exactly that record, and no other path in that code fits. A `ROLLBACK` has since stopped waiting for the read lease.
