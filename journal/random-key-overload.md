# Overload with random keys

## Problem

The [on-sale with random keys](random-key-benchmark.md) once collapsed at full scale with [run files](storage-run-files.md#full-scale), for an unknown reason.

## A reproduction at a quarter of the scale

`onsale --scale full --style random-keys --variant peak-only --data-mib 500 --ramp-seconds 12 --peak-seconds 12 --rate 20000 --sessions 5000` ran on a RAM disk, without an archive, and
with `--journal-mib 64 --retained-log-mib 48`. It saturates the six cores of storage and the compute's 15 units, but no disk. Each build ran once: "before" with 15 s of stolen CPU, and "after", which
has all three changes below, with 50 s and beside other work. The columns are intervals of about 4 s.

| | Build | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions/s | Before | 9,999 | 15,680 | 13,683 | 12,264 | 12,145 |
| | After | 9,997 | 16,504 | 17,865 | 13,079 | 8,228 |
| Reads for a miss | Before | 1.9 | 2.9 | 4.0 | 4.0 | 4.3 |
| | After | 1.8 | 2.6 | 3.1 | 3.1 | 3.4 |
| Merges and folds of six nodes, MB/s | Before | 222 | 242 | 335 | 350 | 335 |
| | After | 255 | 305 | 513 | 365 | 487 |

Before, throughput falls by a quarter once it is overloaded. Merges and folds stay near their shared limit of 48 MiB/s, because that rises with the number of runs only from 24 on, and a node had 10 to 16. Meanwhile the
reads for a miss double. A saturated disk should make this worse: a merge has one transfer in flight and pauses for as long as it took, while 32 misses have four reads each. That this caused the collapse
at full scale is a hypothesis.

## Changes

| Change | Result | Kept |
| --- | --- | --- |
| A full leaf moves cells to a cached sibling with a fifth of its space free | The loaded rows take 485 MiB instead of 527. A transaction had 1.47 misses instead of 1.82, and 3,282 bytes of log instead of 3,180. The other changes affect those two only through timing. | Yes |
| Reads of run files are aligned to the device's sectors, here 512 bytes, instead of 4 KiB | By arithmetic, a read transfers 3.5 KiB less. Its effect on latency is not measured. | Yes |
| Each read of a miss beyond the second earns merges 12 KiB of unpaced writes, and the limit of 32 counts disk reads instead of misses | Fewer reads for a miss, but commits stalled at the end, a copy fell behind its retained log, and the worst p99 was 10.2 s instead of 7.5. Unpaced merges may have taken the checkpoints' CPU; one noisy run cannot tell. | No |

The benchmark still loads the same rows, so its hot set now starts 8% smaller.

Only cached siblings take cells, because a miss costs more than a split. Ascending inserts still split, since they leave full leaves anyway.

## Open

- Merges should speed up with the reads for a miss, but not while redo memory is short. That needs alternating runs on a saturated disk.
- The log for each transaction was a quarter higher in overload than in a run of 700 MiB at 8,000/s, which had 2,524 bytes.
