# A closing database read freed memory

Found by a run of the unit tests under AddressSanitizer on a busy machine.

- **Symptom.** `AllocationFailureTest` reported a use after free in `OutdatedIndexRebuilder::RecordCaller`.
- **Cause.** `Database` destroyed the rebuilder before it stopped the reaper of temporary schemas, whose `DROP` was just being planned.
- **Fix.** The rebuilder is stopped first, and destroyed after the reaper. It costs nothing.
- **Test.** That test, when it meets the race. There is no deterministic one.
