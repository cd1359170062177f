# After a cold start, a catalog above the maximum blocked every login

Found by the independent test of resizing.

- **Symptom.** The process had 88 MiB under a cap of 56 MiB, reported `stable`, and gave each login 53200 after 60 s.
- **Cause.** The size above the maximum was only in the agent's memory, and the catalog was loaded before the size could grow.
- **Fix.** The size controller starts before the catalog is loaded, and the load waits for it to grow. While starting, the ceiling is what the catalog needs, so clones and restores with a lower maximum work too. The new test then found that dropped objects stayed in memory, as `runtime`: threads' caches and cached plans kept old versions of the catalog. Releasing only the former did not help. An idle database now releases both.
- **Cost.** On a host that grants nothing, a writer's load waits 10 s and then goes on, above the cap as before. A replica gives up, and leaves its reads to the writer.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`.
