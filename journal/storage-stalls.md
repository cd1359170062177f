# Stalls of a storage node's loop

## Problem

An on-sale's logs had 26 iterations of up to 175 ms on the storage nodes, nearly all CPU time, with about 4,400 page faults
each ([onsale-tail.md](onsale-tail.md)). One thread serves appends and reads, so a long iteration delays both.

## Wrong guess

4,400 faults are 17 MB, which is the redo index's hash table at 262,144 entries. But no load has that many pending pages, and a
full-scale run at 40,000 transactions/s had no such iteration.

They are the replay of the journal after a restart: one iteration for each segment of 16 MiB, which copies its frames into fresh
memory. Restarting a node gave iterations with 4,608, 4,396, 4,007 and 4,410 faults. The node does not listen yet, so they
delay nothing but its return. The old logs probably included a run that killed a zone. The replay is unchanged.

## The stalls that were real

That full-scale run was recorded with `TUSKER_STALL_LOG_MS=2`, and `perf` samples were matched to each stall.

| Cause | Length | Change |
| --- | --- | --- |
| glibc's `_int_malloc`, after a checkpoint had freed its frames; 7.6% of the node's CPU time | 3 to 6 ms | jemalloc, which returns memory on its own thread after a minute |
| A checkpoint's search for pages to write, which skipped any number of newer ones | 3 ms | It examines 64 pages in a step |
| The destructor of a deleted volume | 7 to 32 ms | The index and the frames are released in steps |
| Folding and checkpoints, which each built 16 or 32 pages in an iteration | Estimated at 0.2 to 0.5 ms | One time slice of 30 us for all background work |
| Rehashing the index and the cache | Not observed | 32 tables each |
| A direct write that extends a page file, which locks out its reads on ext4 | Not observed | Preallocation |
| The search for a run of free slots, bit by bit; 13 to 19% of the CPU time at 100,000 transactions/s | | A word at a time |

The changes were made together, and not timed one by one. With 640 MiB for each node, 17,000 commits/s then had a p99 of 0.92 to 0.96 ms.
[commit-latency.md](commit-latency.md) has the comparison with the old code. In 12 s of 17,000 commits/s and 50,000 reads/s, the six
nodes together now had two iterations of 1 ms or more, the longer of 2 ms.

A slice runs only in an iteration without foreground work, if one comes within 250 us, because an iteration sends its
acknowledgements at its end. A fixed time slice would starve checkpoints under a bulk load, whose iterations are long. So a slice lasts as long as the
foreground's part of the iteration did, up to 250 us.

## Left as it is

- Transparent huge pages would save TLB misses. But a page fault costs up to 40 us in these virtual machines, and a huge one
  zeroes 512 pages on the loop. Not tried.
- A truncation after a failover, and the end of a page copy, still visit every pending page in one iteration.
