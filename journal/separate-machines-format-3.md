# Storage format 3 on separate machines

## Questions

One machine cannot answer these. Its processes share one page cache, so a kill loses no unsynced write, and its storage nodes share one disk.

| # | Question | What one machine left open | Smallest cluster |
| --- | --- | --- | --- |
| 1 | Does format 3 keep every acknowledged commit through power losses and partitions, also during its migration from `c96bea4` and during slicing? | Only the simulator's disk has dropped unsynced writes. The real file system calls have not been tested that way. | Nine storage nodes, which slicing needs, two compute hosts and a recorder |
| 2 | What are the rates of misses and warming when each storage node has its own disk (targets 31 and 42)? | With random keys, the shared disk is at its limit, and three runs [collapsed](storage-run-files.md#full-scale). | Six storage nodes, a compute host and a client |
| 3 | Does the loss of the compute's host at the peak meet target 37, and do replicas on their own machines meet target 39? | A lost host was emulated by pausing processes, and replicas share the writer's CPUs. | The same, with a host for each compute, and enough clients for 40,000 transactions/s |
| 4 | Does repair scale from 6 to 30 storage nodes (target 43), and does the on-sale hold at the largest size that can be loaded (target 41)? | Repair was [measured](storage-slices.md#measurements) only under an artificial rate limit, and no database above 5 GB fits six times on the disk. | 30 storage nodes, a compute host and the clients |
