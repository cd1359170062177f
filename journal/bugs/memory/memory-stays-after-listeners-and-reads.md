# Ended listeners and replica reads kept a database large

Found by the independent test of resizing.

- **Symptom.** After 1,000 listeners had ended, 76 MiB stayed as `runtime`. After a burst of reads, a replica stayed at 16 units beside a writer of one.
- **Cause.** The table of subscribers never shrank. A replica kept up to 512 sessions for good, and took either the writer's size or its old one.
- **Fix.** The table is rehashed when it is an eighth full. A replica closes the sessions of a burst after 5 s without reads, and takes the smallest size that holds the rest.
- **Cost.** The first reads after a pause open their sessions again.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`.
