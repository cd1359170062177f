# Reads of many pages

## Problem

On separate machines with a link of 419 MiB/s, every path that filled the cache ran at 34 to 73 MiB/s, so a hot set of 30 GB would have taken 7 to 15 minutes. Each caller had a window of its own:
64 leaves for a scan, 32 for purge and for ascending lookups, 64 reads for a standby, one for `ANALYZE`. 64 pages in 5 ms are 100 MiB/s. The hot page list's window grew only while the mean latency stayed near
its minimum, which jitter prevents. Each request named one page, and its reply had 8 KiB. [An earlier decision](page-reads.md#choices) against batches had counted only the headers, and missed the disk reads and the compression.

## Design

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is sent | The stored piece, if that is one image and no redo is pending. Otherwise the node builds the page and compresses it with LZ4. | Sending every piece for the compute to apply saves the node about 10 us. But the compute is one machine and the nodes are many, and only the node can repair redo that does not apply. |
| The checksum | One over the compressed bytes and both ids, which the node computes after it has verified the block's tag. | A stored image has no valid page checksum, and computing one would need the decompression. |
| Disk reads | Entries that are within 16 KiB of each other in a file share a read of up to 128 KiB. Runs are sorted by page, so deltas share reads too. | |
| Priority | Separate threads and connections on both ends, and a small budget of disk reads. | A priority queue on one connection cannot pass bytes that are already in the socket. |
| Failures | One repetition on another node, and then the path of single reads. That already has the timeouts, the detection of pauses and the forwarding, and speaks to nodes of 0.2.1. | A second copy of all that. |
| The window | 1.5 times the recent best rate, multiplied by the **mean** latency of batches that were sent into a nearly empty window. Two rounds in 32 have a third of the window, to measure that. | The minimum latency: if the mean is twice the minimum, such a window shrinks by a quarter in every round. `bulk_window_test.cc` has a path with 2 ms of delay and 8 ms of jitter. |
| A scan's distance | It doubles while a leaf a quarter of the way ahead is still loading, and halves if that leaf has been evicted. Listing crosses parents, and keeps no second path. | A fixed large distance would let 32 slow scans evict each other's pages. |
| The scan queue | It keeps 256 frames, but up to an eighth of the pool while its oldest page still awaits its scan. | A larger fixed size takes that much from the hot set for good. |
| Idle databases | No thread, connection or timer until 200 pages are requested within 50 ms. | |

The undo log is a linked list, so purge still reads it one page ahead.

## The hot page list, standbys and schedules

- The list was already logged in paced chunks, as any large value is. What held the thread that purges and resizes was scanning the frames, sorting and encoding, so from 65,536 pages on that runs on a pool thread.
  A format with independent chunks was not built: while a uniform hot set fills, every chunk changes between two saves.
- It was loaded in the order of 128 ranks, so neighbors in a file were requested far apart. Now the hottest sixteenth of the pool comes first, and the rest follows in the order of ids.
- In a wave of 40 s, many pages of a slowly reused hot set are touched once. They are listed too, below pages that were hot in any of the last five decays.
- A standby listed 4,096 frames every 25 ms, which is 26 s for 30 GB. The pause is now 1 ms while it is cold, or the writer has loaded 16,384 pages since the previous sweep began.
- A schedule assumes a third of the measured rate. A new measurement applies only while no schedule is active, or a fast warming would move its own schedule's start back into the future.

## Measurements

One machine cannot tell whether warming reaches 400 MiB/s over a real link, whose tunnels use CPU time and have jitter. The smallest cluster that can has six storage machines, two compute hosts and a client, with 0.2.1 as the control.
