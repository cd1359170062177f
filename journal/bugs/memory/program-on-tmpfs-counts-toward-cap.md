# A program on tmpfs counted toward the memory cap

Found by reading, after `test_20000_sessions` had failed with a build on tmpfs.

- **Symptom.** The pages of the program, which all computes share, counted as each one's `runtime`.
- **Cause.** The kernel reports mapped files of tmpfs as `RssShmem`, which the measurement included.
- **Fix.** It is left out. A compute maps no other shared memory.
- **Cost.** None.
- **Test.** `MemoryMonitorTest.LeavesOutFilesOnTmpfs`.
