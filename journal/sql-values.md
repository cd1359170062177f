# SQL values, keys and function tables

## Problem

A point read must cost microseconds, so decoding a column cannot allocate. Sorts and hash tables must spill any
value. A host runs thousands of computes, so function tables cannot live on each one's heap. And every result must
be PostgreSQL's, down to the scale of a quotient.

## Decisions

None of these alternatives was built and timed. They were rejected on the reasons given.

| Decision | Alternative | Reason |
| --- | --- | --- |
| A 16-byte `Value` without a type, which knows its external size | A tagged variant that owns strings | Types are static after binding. Rows decode without copying, and spilling needs no type. |
| `numeric` is an inline int64 and scale, with GMP beyond | Base-10,000 digits throughout | Prices fit inline and use 128-bit arithmetic. Long numerics pay for a conversion from decimal digits on each operation. |
| One variable-length key for all integers | Fixed widths per type | An int8 parameter probes an int4 index unchanged. Keys below 200 take one byte, and NULL needs no extra byte. |
| An enum's value is a rank, and its OID's parity tells it from its array | PostgreSQL's label OID | Keys and comparisons need no catalog. Ranks cannot be renumbered, so the catalog must leave gaps. |
| jsonb offsets follow the entries | A header before them | Arrays and sorted objects are built in one pass, without moving children. |
| Our own JSON scanner | simdjson or nlohmann-json | `json` operators return the original text of a member, and numbers must stay exact. |
| jsonb constructors parse the text of the json ones | Building jsonb directly | One implementation, at the cost of printing and parsing. Revisit it if `jsonb_agg` shows in a profile. |
| `constexpr` tables | Registration at start | In a non-PIE binary they are shared read-only pages. |

## Checking against PostgreSQL

`tests/sql/function_cases.py` reads signatures from PostgreSQL's own `pg_proc` and `pg_operator`, so it finds
missing overloads as well as wrong results. The first run, against the library under ASan and UBSan, differed in
234 of 32,722 cases, with no crash:

- 144 were four missing overloads: `gcd` and `lcm` of numerics, `overlaps` of `timetz`, and `like_escape` of `bytea`
  (still missing).
- Most of the rest were a different SQLSTATE, or an input at which PostgreSQL overflows silently.
- Wrong values: the sign of `-Infinity` to a large odd power, which went through `double`; `char(n)` losing its
  padding in a cast to `bytea`; and `to_char(0.5, '.99')`, where PostgreSQL prints `.##`.

A run of 142,800 cases then found two wrong scales of `numeric ^ numeric`. One was a wrong guess: we took the scale
from an exact estimate of the result's magnitude. PostgreSQL estimates with eight digits, so `100 ^ 0.5` and
`10000 ^ 0.5` fall on different sides of a power of ten. We now round the estimate in the same way.

Fuzzing the property that output reads back found two bugs: a `timetz` could take a POSIX offset that its own
input refuses, and an unknown OID printed as a `regtype` array.

The differences that remain are in `has_known_difference` and in `docs/functions.md`.
