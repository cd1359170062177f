# Query execution

## Problem

The on-sale runs 100,000 short transactions a second, so starting a cached plan must cost almost nothing. The same
executor must not be slower than PostgreSQL on reports, and must run them in 56 MiB.

## Choice

Row-at-a-time operators over one array of slots, with all operator state inside the `Execution` object. Vectorized
execution was not built: the main job's statements read 1 to 50 rows, and cursors copy one entry at a time. In a
profile of the compute at the small on-sale's peak (8,000 transactions/s), the operator and expression functions
among the 50 largest user-space symbols added up to under 4% of its CPU. The kernel took 44%.

Plans are generic. Where a parameter decides the best plan (`$1 IS NULL OR column = $1`, the prefix of a `LIKE`
pattern, the memory that `array_agg` may use), the plan holds both cases and decides when it is opened.

Everything that spills goes through one external sorter, including hash joins and hash aggregation. Partitioning by
hash was not built. Sorting needs no second level for a key that is too frequent, and it is one piece of code to test.

## Measurements

`sql_session_benchmark --benchmark_filter=RunStatement`: CPU time on one thread, in process, including the scan of the
statement's text, on a million seats. The machine was shared.

| Statement | µs |
| --- | --- |
| `SELECT 1` | 1.1 |
| Point read | 1.9 |
| Seat map, 50 rows | 9.4 |
| Order lookup, four tables | 7.7 |
| Claim of 3 seats with `SKIP LOCKED`, after passing 250 | 21.9 |
| Counter update | 3.0 |

Beside PostgreSQL 18 (one worker, no JIT, 1 GB of buffers, `work_mem` 160 MB), alternately, in milliseconds: the median
and range of three runs. Tusker ran in `sql_shell`, with all data cached. The load average was 68 to 108 on 32 cores, so
only the ratios mean much. Tables had 0.3 to 2 million rows.

| Query | Tusker | PostgreSQL | Ratio |
| --- | --- | --- | --- |
| `count(*)`, narrow rows | 131 (129–144) | 81 (59–92) | 1.62 |
| `count(*)`, wide rows | 60 (53–62) | 84 (80–88) | 0.72 |
| `sum` and `max(char)` | 166 (159–166) | 176 (173–178) | 0.94 |
| Filter and two aggregates | 143 (142–144) | 198 (198–203) | 0.72 |
| Five aggregates in 3 groups | 282 (278–295) | 734 (676–743) | 0.38 |
| 100,000 groups of text | 491 (450–552) | 600 (592–629) | 0.82 |
| Two-table join | 269 (261–311) | 407 (383–428) | 0.66 |
| Three-table join, grouped | 589 (578–606) | 1,462 (1,246–1,585) | 0.40 |
| `NOT EXISTS` | 253 (190–258) | 488 (483–501) | 0.52 |
| `IN (subquery)` | 45 (41–45) | 50 (49–50) | 0.90 |
| 500,000 correlated subqueries | 827 (813–864) | 1,232 (1,204–1,295) | 0.67 |
| Top 10 | 309 (302–310) | 368 (343–370) | 0.84 |
| Sort of a million `char(120)` | 429 (391–432) | 1,397 (1,309–1,401) | 0.31 |
| `rank()` by partition | 259 (254–277) | 412 (405–425) | 0.63 |
| Sliding `sum` | 145 (134–148) | 505 (443–514) | 0.29 |
| 49,000 rows through an index | 46 (46–47) | 58 (56–59) | 0.79 |
| jsonb `@>` | 72 (67–73) | 159 (159–177) | 0.45 |
| `to_char` | 233 (220–234) | 227 (226–228) | 1.03 |
| `sum`, `avg`, `stddev` of numerics with over 19 digits | 517 (509–537) | 137 (132–138) | 3.76 |
| Their products and quotients | 310 (255–424) | 112 (106–181) | 2.78 |
| Their `sqrt` and `ln` | 136 (131–144) | 52 (51–56) | 2.63 |

The misses: two thirds of `count(*)` is in the two cursor layers, which copy each entry. Wide numerics are stored as
decimal digits and converted to GMP for each operation. Two later changes (no decoding for `count(*)`, 128-bit sums)
brought those two queries to 87 and 192 ms, but were not timed beside PostgreSQL.

## What each change gained

Ratios to PostgreSQL, best of three, on a busy machine. Differences under about 30% are within the noise.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Hash keys as whole words instead of order-preserving bytes, with inlined row decoding | `DISTINCT` of two columns | 0.77 | 0.25 |
| The same | `IN (subquery)` | 1.40 | 0.90 |
| Aggregates that can remove a row | Sliding `sum` | 7.42 | 0.28 |
| Fetching the rows of a large index range in key order | 49,000 rows through an index | 2.32 | 0.63 |
| Costing a condition by its size, so that a long `OR` uses indexes | 5,000 row values in `IN` | 18 | 0.73 |
| Binary search for time units | `extract` | 2.99 | 0.89 |
| Skipping template patterns by their first letter | `to_char` | 4.04 | 0.97 |

## What went wrong

- **A statement waited for its own memory.** Each operator kept to its budget, but twelve hash joins together held the
  whole cap, and the next one waited forever for its minimum. Operators now share three budgets.
- **A quadratic join blocked the first full-scale on-sale.** Rows newer than the statistics were estimated at one, so
  the check query became a nested loop. Its inner side was hashed, but spilled, and a spilled table was rebuilt at each
  open. Ranges are now measured in the live index, and such a table stays searchable on disk.
- **`array_agg` by group ran out of memory at 2 units.** Refusing new groups does not bound states that grow.
- **A wrong answer**, found by the differential tests ten minutes after it was written: moving a join condition into a
  nested group hid a lateral reference from an enclosing `FULL JOIN`. The plan compiler now checks that no input reads a
  column before it is produced.
- **`x > ALL (subquery)` was quadratic**, as it is in PostgreSQL. Only the extreme rows are kept now.
- Hashing a correlated subquery's table evaluated casts on rows that its conditions would have excluded first. What can
  fail is now evaluated only on matches.

To test the paths that small tables never take, we ran 24,004 generated statements against a build in which every hash
table spilled at four keys, every sort at 150 rows and every row store at each chunk, and in which costs were multiplied
by random factors from 1/64 to 32. None differed from PostgreSQL.
