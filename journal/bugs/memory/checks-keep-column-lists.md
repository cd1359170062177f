# Tables with many checks kept a database large

Found by the independent test of resizing.

- **Symptom.** 100 tables with 150 checks each left 134 MiB of `runtime` beside a catalog of 9 MiB, until a restart.
- **Cause.** Binding each check listed all of the table's columns in the arena of the table's write program, which lives as long as the table. The first guess, fragmentation by copies of the table, was wrong: the allocator's statistics showed live arena blocks.
- **Fix.** The list is in the binder's own arena.
- **Cost.** None.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`.
