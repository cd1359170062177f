# COPY and index builds

## Problem

A load must work at 2 units, where the pool is 32 MiB, and be no slower than PostgreSQL. A table is a B+tree, so rows
in no particular order would each miss a page and need an undo record. The engine has a much faster path for sorted
entries above a tree's last key.

## Options

| Design | Outcome |
| --- | --- |
| Sort batches of up to 8 MiB and insert each (commit 1f5e4d1) | Replaced before it was timed. Every batch of unordered keys after the first lands between existing keys, off the fast path. |
| Send everything that is out of order through one external sort, for the table and all its indexes | Chosen. Input that is already in order bypasses the sorter. |

The cost of the choice is that a duplicate key in unordered data is found only at the end. The line number travels in
the sort key, so the error still names the line.

## Results

One million rows (72 MiB of text: two integers, an MD5 string, a timestamp and a numeric), through psql. Tusker ran at
64 units with six storage nodes. PostgreSQL 18.6 had a single copy, which is faster than four of six, with 1 GB of
shared buffers, 256 MB of `maintenance_work_mem` and no parallel workers. Three alternating rounds on the 32-core
development machine **at a load average of about 140**, so differences under about 30% mean nothing.

| Step, in ms | Tusker | PostgreSQL | Ratio of medians |
| --- | --- | --- | --- |
| COPY, ascending primary key | 905 / 1,246 / 1,338 | 1,710 / 1,715 / 1,873 | 0.73 |
| COPY, no key | 639 / 943 / 1,501 | 853 / 1,096 / 1,238 | 0.86 |
| COPY, random text key and a second index | 2,814 / 3,211 / 3,864 | 10,037 / 10,273 / 10,483 | 0.31 |
| `CREATE INDEX`, integer | 467 / 564 / 586 | 537 / 628 / 681 | 0.90 |
| `CREATE INDEX`, text | 825 / 854 / 1,548 | 730 / 844 / 1,156 | 1.01 |
| `ADD PRIMARY KEY` | 704 / 864 / 947 | 278 / 373 / 472 | **2.3** |
| `ADD FOREIGN KEY` | 286 / 302 / 479 | 754 / 808 / 968 | 0.37 |
| `ANALYZE` | 26 / 32 / 42 | 80 / 118 / 127 | 0.27 |
| COPY out | 335 / 381 / 416 | 433 / 582 / 689 | 0.65 |

`ADD PRIMARY KEY` is slower by design: it writes the whole table again, in key order, where PostgreSQL writes only an
index. Declaring the key before the load avoids that.

Profiles led to three small changes, whose separate gains were within the machine's noise:

- `ADD PRIMARY KEY` copies stored rows as they are. Decoding and encoding them had been about 10% of the samples.
- COPY out formats into its output, and escapes only a field that needs it. Escaping had been 22%.
- An index build's sort keys no longer carry a tree number and a line number, so that more of a key is in the
  sorter's 8-byte prefix.

Prefetching further ahead in the sorter's output, which is the largest item of an index build, changed nothing.

## 4 GB at 2 units

`TUSKER_BULK_LOAD_MIB=4096 pytest -s tests/integration/sql/test_bulk_load.py` loads 16.8 million rows in one transaction,
with half a core. It ran once, on the same busy machine. Memory was sampled from `/proc` every 10 ms; the cap is 56 MiB.

| Step | Time | Peak so far |
| --- | --- | --- |
| COPY | 86 s | 44.3 MiB |
| `CREATE UNIQUE INDEX` on a scrambled column | 61 s | 45.6 MiB |
| Check every row | 30 s | 45.6 MiB |
| Check every index entry | 8 s | 45.6 MiB |

## With storage format 2

The on-sale's 1.5 GB loaded in 45 s on 1cb3558, against 17 s on 0.1.0 (one run each). The first suspect was the limit on the log's rate while a copy
lags, and it was wrong. `CREATE TABLE AS` of 800 MB, six nodes on one disk, one run each on a machine with other work:

| Code | Redo memory of a node | Seconds |
| --- | --- | --- |
| 0.1.0 | 384 MiB, its default | 9.3 |
| 0.1.0 | 40 MiB | 63 |
| 73fe3fe | 40 MiB, its local default | 14.1 |
| 73fe3fe, without the limit | 40 MiB | 14.2 |
| 73fe3fe | 384 MiB | 12.8 |

A factor of 1.5 matches the third write of each byte, to the retained log. The rest of the on-sale's factor of 2.7 is not explained.
