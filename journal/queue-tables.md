# Queue tables under an old snapshot

## Problem

A queue inserts at one end, and claims and deletes at the other. An old snapshot keeps purge from removing the
deleted entries, so each claim steps over all earlier ones. `transaction_benchmark`'s `Queue` (100 live rows, 30,000
claims) took 488 µs for each claim under an old snapshot, growing linearly, and 17 µs without one, because purge runs
only every 10 ms.

## Options

Moving deleted entries to a second tree would keep the first one short, but every old reader would have to merge two
trees, and each delete would be written twice. It was not built.

`dead_ranges.h` instead remembers, in memory, key ranges that hold only committed deletes, with the oldest snapshot
for which that is true. A forward scan consults it after 32 deleted entries in a row. An insert into such a range
shortens it. Tables without long runs pay one load for each insert.

| Microseconds for each claim, one run | Before | After |
| --- | --- | --- |
| No old snapshot | 16.6 | 4.5 |
| Old snapshot | 488 | 9.5 |

Through SQL, 32 pgbench clients made 190,000 claims under one snapshot: at 1,163 and 11,105/s from a table by its
primary key, and at 13,659 and 13,511/s through a partial index. Without the old snapshot they ran at 643 to 15,200/s.
The machine and its disk were shared, so this shows only that the rate does not fall as the snapshot ages.

## Beside PostgreSQL

`python3 -m tests.features.drift`, 16 clients on an 8-vCPU machine, one run, in scripts a second for each step of 10 s.
Tusker had 8 units (2 cores, a pool of 128 MiB) and six copies, and PostgreSQL 18 the whole machine and one copy, so only the
trends compare.

| Load | Before | Under an old snapshot | After |
| --- | --- | --- | --- |
| Queue, Tusker | 2,865 | 2,637, 2,722, 2,449, 2,442 | 2,196, 2,538 |
| Queue, PostgreSQL | 6,601 | 1,936, 908, 655, 686 | 5,933, 6,771 |
| Queue by a partial index, Tusker | 2,482 | 2,956, 2,734, 2,601, 2,425 | 2,175, 1,853 |
| Queue by a partial index, PostgreSQL | 8,905 | 1,926, 904, 590, 539 | 5,527, 7,188 |
| Updates of an indexed column, Tusker | 2,865 | 2,843, 2,808, 2,973, 2,832, 2,698, 2,679 | 2,370, 2,521, 2,748 |
| Updates of an indexed column, PostgreSQL | 10,620 | 10,566, 9,896, 7,165, 8,493 | 8,872, 8,731 |

Tusker's second queue seemed to decline, so it ran again later, for 240 s under the snapshot: 6,471/s before, 6,277/s on
average in the first 2 minutes and 6,026 in the second two, and 6,521 afterwards. The 196 MiB of undo were gone within 10 s.

## Limits

Backward scans do not use it. There are at most four ranges for each of 32 groups of trees, and keys above 128 bytes
are not remembered. A scan with an old snapshot of its own reads every entry that it needs, as it must.
