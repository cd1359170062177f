# A replica never freed the catalog of its first read

Found by the independent test of the core.

**Symptom.** With a catalog of 66 MiB at 5 units, a replica served no reads after a schema change. Once promoted, it stayed at 7 units with 70 MiB of `runtime`.

**Cause.** Each thread caches the last version of the catalog that it used. Only a writer's workers and background thread ever released theirs.

**Fix.** A replica releases the caches of all three kinds of thread whenever it destroys its catalog. A writer also releases that of the thread which answers replicas.

**Test.** `test_replica_frees_its_previous_catalog` in `test_delayed_shrink.py`.
