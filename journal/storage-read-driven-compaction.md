# Compaction that reads drive

## Problem

All six copies merged their runs in tiers and folded each partition at 4 KB of redo a page, so that any of them could serve any page in two or three reads.
But a page is read from one copy. Of the 68 KB that a random-key transaction wrote, 18 were merges and 10 were folds. Of the 1,685 bytes for an updated row,
463 were merges and folds, although that load reads nothing.

## Design

- **Routing by partition.** The rendezvous hash takes the partition instead of the page, so each partition has one node that pays for cheap misses.
- **A fold when it has paid for itself.** Each delta read of a miss counts 12 KiB, which is the disk's bandwidth divided by its random reads a second. At the
  fold's own cost, the partition is folded. That is the ski-rental rule, which costs at most twice the optimum without knowing future reads. It replaces the merges
  that misses caused. A review is requested only when a partition's count passes a multiple of its fold's cost, since planning takes time in proportion to runs times partitions.
- **No tiers below 112 runs,** and 8 KB of redo for a page that nobody reads. Tiny runs are still merged in fours, or each of 3,000 quiet volumes would keep 112 files.
- **Bounded misses.** A first prototype had only the rules above. A node that took over the reads of a failed one could then find 80 deltas for each page. Now the
  directory of a run counts its entries in each partition, and a partition is folded at a mean of 13 to 16 entries a page. Where a tier's merge is cheaper than the
  folds that it avoids, as with tiny updates of many pages, that is chosen instead.
- **Bloom filters** keep a miss from searching the index of 100 runs. They are built from the index after a run is written, or after a restart. They may take a quarter
  of the cache. A volume too large for that would read an index block for each run, so 16 runs without a filter bring the tiers back.
- **A share of the disk in overload.** A fold used to pause after each write for as long as the write took, so the misses starved the work that would make them
  cheaper. At twice its threshold a fold now stops pausing, may take all four slots and starts its runs concurrently, and the node halves its concurrent misses.
- **Affinity in overload.** The writer keeps the sum of all windows in flight, and sent each read to a node with room. With every window full, that is the node that
  answered last, so routing became random just when it mattered. A node may now take twice its window.
- **A checkpoint refreshes cached images,** and the redo index overlaps its cache misses in batches of 32.

## Not built

| Option | Why not |
| --- | --- |
| A bound for each page instead of the mean | It needs a counter for each page, or a probe of every filter for each entry. The pages above the mean are the hot ones, which the writer and the refreshed cache hold. |
| Folding on one copy and shipping the file | It saves no write, and copies one node's wrong page to all six. |
| Storing the filters in the run files | A restart reads 8 bytes an entry to build them, which is less than a second. |

## Results

Random keys at a sixteenth of the scale: 128 MiB of data, 2 units, 900 transactions/s, 16 MiB of redo memory and 12 MiB of cache, seconds 50 to 170. One run each, side by side on a
busy machine. Bytes are for each transaction and all six nodes.

| | Merges | Folds | All writes | Reads | Disk reads for a miss |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 19,255 | 9,277 | 71,188 | 47,249 | 1.63 |
| Now | 5,475 | 13,553 | 62,109 | 39,082 | 1.63 |

`write-scaling` at the small scale and 8 units, with 8 MiB of redo memory, for each row. It reads nothing.

| | Merges | Folds | All writes | Background CPU, µs | Page files of one copy at the end, MiB |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 141 | 253 | 1,664 | 6.2 | 9.0 |
| Now | 64 | 140 | 1,461 | 4.8 | 10.8 |

The prototype without a bound on misses wrote 10 KB of merges and folds for a random-key transaction, at an eighth of the scale. The bound and the smaller scale probably explain the 19 KB here; they were not
measured apart. Prototypes of the other parts, each alone: filters took the page threads from 215 to 178 µs a transaction, refreshed images a miss from 1.09 to 0.56 disk reads with caches of 256 MiB, and
batched cache misses the background threads from 5.8 to 4.8 µs a row.
