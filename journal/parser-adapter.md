# Reading libpg_query's raw tree

## Problem

libpg_query's public outputs are JSON and protobuf. Both serialize a tree that we would parse again, the JSON
writer recurses without a bound, and the public error has no SQLSTATE. The library also allocates on its own,
outside the accountant, and keeps its state in thread-local variables, while our statements run on fibers.

## Choice

The adapter calls `raw_parser` under its own `sigsetjmp`, which yields the SQLSTATE, and reads the raw tree
through the headers of `postgresql-server-dev-15`. We did not build the JSON or protobuf variants.

Converting the tree allocates from an arena, and that may park. Another fiber could then enter the grammar. So
the grammar runs in a memory context without a parent, and the thread-local variables are restored before the
first allocation that can park.

## Reserving the grammar's memory

One multiple of the text's length does not work. The memory held after parsing, for 100,000 repetitions:

| Text | Bytes of text | Bytes held | Multiple | Reserved |
| --- | --- | --- | --- | --- |
| One 4 MiB string | 4.2 M | 8.4 M | 2 | 25.2 M |
| `VALUES (12345, 'some text'), ...` | 2.2 M | 24.2 M | 11 | 45.2 M |
| `IN (12345, ...)` | 0.6 M | 6.6 M | 11 | 17.2 M |
| `SELECT 1,1,...` | 0.2 M | 14.1 M | 70 | 14.8 M |
| `TABLE t;TABLE t;...` | 0.8 M | 83.6 M | 105 | 104.8 M |
| `SELECT a,a,...` | 0.2 M | 27.7 M | 139 | 33.6 M |

A multiple of 139 would refuse a 16 MiB string at the default maximum size. The first estimate was 160 bytes
per token plus 6 per byte. It was too low for four of fourteen texts, by up to 37%, and 4.5 times too high for
VALUES. Weighting tokens by kind covers all fourteen, which `EstimateCoversTheGrammarsMemory` checks. The 6
bytes per byte are for the scanner's buffers, which are freed before we can measure; that figure is reasoned
from the copies made, not measured. The excess is released as soon as the grammar returns.

## Bugs found

- **The server's headers are not quite the library's.** libpg_query renumbers `LimitOption`, so every LIMIT
  was read as WITH TIES. The deparser's round-trip test caught it. Comparing the library's `.proto` with the
  headers showed no other difference in a node that we read.
- **Comments are tokens in libpg_query.** `a NOT /* c */ IN (1)` was a syntax error, because the grammar's
  one-token lookahead saw the comment. The adapter blanks comments after NOT, NULLS and WITH.
- **`exprLocation` recurses without a bound**, and the grammar calls it for a few errors, before our depth
  limit applies. We replace it at link time rather than wait for the crash; a test has 500,000 terms.

The library's grammar also accepts `$1` in a few places where PostgreSQL's does not. Those statements fail
later, with another SQLSTATE than 42601.
