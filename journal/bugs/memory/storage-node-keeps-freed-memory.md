# A storage node kept freed memory above its bound

**Found by** the independent test of the core.

**Symptom.** With 24 MiB of cache and 40 MiB of redo memory, for which the manual gave at most 94 MiB, twelve concurrent loads took a node to 146 to 158 MiB.

**Cause.** Each of the allocator's four arenas keeps freed pages for a minute, and they peak at different times. With no such delay the peak was 104 MiB. The rest is buffers of
connections and transfers, which the manual had left out.

**Fix.** Every 50 ms a thread compares the allocator's resident memory with the bound, and purges it if that is passed. The peak was then 113 MiB, and about 20 MiB above the
bound with 8 and 24 MiB of redo memory too. The manual now states that constant.

**Rejected.** A short delay for every node: [the long one](../../storage-stalls.md) keeps page faults off the log thread, and is harmless within the bound.

**Cost.** Page faults while a node is at its bound. Not measured.

**Test.** `tests/integration/memory/test_storage_node_memory.py`.
