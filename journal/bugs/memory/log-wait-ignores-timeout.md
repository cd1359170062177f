# A write that waited for the log ignored timeouts and cancel requests

Found by the design review of 0.2.0.

- **Symptom.** With three storage nodes paused, an `INSERT` of one 30 MB value got its 57014 after 8 s instead of 1.
- **Cause.** Only the pacing of many rows checked for an interruption. The wait for log space itself did not.
- **Fix.** That wait checks the fiber's `InterruptionScope`, so every writer gets it, and a commit or undo opts out. Writing a large value and spilling a sorted run check too.
- **Cost.** A parked statement wakes every 50 ms.
- **Test.** `tests/integration/memory/test_interruptible_writes.py`.
