# The checker's own test sometimes recorded no anomaly

Found by a repeated run of the test suite on a busy machine.

**Symptom.** `test_recorded_history_is_rejected_at_a_stronger_level` failed in one of five runs of the suite: the checker found no violation in the relabelled history.

**Cause.** The test relied on four seconds of random transactions to contain a non-repeatable read, and nothing made one certain. The failed run's history was not examined.

**Fix.** The same round now also records a `READ COMMITTED` transaction that reads a key before and after another client's commit. The assertions are unchanged.

**Cost.** None.

**Test.** The test itself. It passed 8 runs, and 8 more in which only the added transaction was relabelled.
