# Differential testing against PostgreSQL

## Problem

Random SQL usually has several right answers: which row hits a division by zero first, which of two equal
numerics DISTINCT keeps, which rows LIMIT returns. A comparison that tolerates all that also tolerates bugs.

## Choice

Two generators, both compared strictly. Queries are built only from operations that cannot fail, on few small
values, and every LIMIT has a total order. Overflow, rounding and invalid input go in statements of one
operation, whose error is defined. `tests/differential/README.md` lists what is still not compared. To check
the generators, we ran PostgreSQL against itself: 16,007 statements, no difference.

## The million-statement run

Commit bdc2ff5, seeds 10000 to 11009, eight connections to one database of a local cluster (gateway, compute,
six storage nodes), 13 minutes. It generated 1,009,922 queries, writes and schema changes; with repeats under
other literals and the table comparisons, 2,138,929 statements ran, of which 88,625 fail on PostgreSQL. No
process crashed. Six statements differed, so the goal of none was missed:

| Count | Difference |
| --- | --- |
| 1 | The float8 36028797002186752 printed as `3.602879700218675e+16`, and PostgreSQL prints one more digit. Both read back as the same value. |
| 4 | A binary array slice without NULLs, cut from an array with one. PostgreSQL leaves its has-nulls flag set. The elements are the same. |
| 1 | Seed 10569: an UPDATE in a transaction block failed with 40001, although no other session used its schema. The seed passed alone and failed beside any unrelated commits: a rollback to a savepoint stamped the locks that it released, and the transaction's next lock of the same row honored its own stamp (`lock-stamps.md`). Fixed. |

Floats now print as PostgreSQL prints them, and the comparison ignores the has-nulls flag.

## After the planner's rewrites

A third of the queries now come from a generator of integer equalities. Its first long run found a wrong answer within
60,000 statements (seed 30010, in `query-execution.md`).

With that fixed, commit a2749de ran seeds 30000 to 30419: 420,043 generated statements, no crash and no different
rows. One invalid statement got another error: it had an ambiguous column and a missing one, and each server reported a
different one. The run was meant to reach a million. It ended in the next batch, when the machine's disk filled and
PostgreSQL failed with 53100.

Commit da9f80e, whose product code is the final one for SQL, ran seeds 30000 to 30999 in 4 minutes on 32 connections: 1,000,100 generated
statements, no crash and no different rows. The only difference was that same invalid statement (seed 30275). It names a column that does not
exist, which Tusker reports (42703). PostgreSQL reports that the name is ambiguous (42702), apparently while it searches the other operand of the
EXCEPT for a hint. The binder now does the same, and the test no longer accepts that difference.

## What earlier runs found

375,000 statements against an in-memory database, the scripts, and about 80,000 random edits of the scripts' tokens:

- A wrong answer: `WHERE a = b` on two whole rows was NULL if a field was. It was bound like `ROW(...) =
  ROW(...)`, but records treat their nulls as equal. A hand-written statement found it; the generator makes no
  whole-row references.
- A comment between NOT and IN was a syntax error, and a USING column kept a typmod that it should lose.
- `'2024-02-29'::interval` was accepted, `~*` folded non-ASCII letters, and a binary numeric infinity had
  another scale field than PostgreSQL's.

Two differences were PostgreSQL's own accidents, and the tests now avoid them: a result's typmod depends on
whether its planner simplified a CASE, and `age()` of an infinite timestamp returns a meaningless interval.

## Not covered

Concurrent transactions on the same tables, tables that spill or outgrow the pool, sessions in a time zone
other than UTC (only the scripts change it), and statement text with several errors, where the two servers
sometimes report different ones.

## What the first generator missed

It never let a CTE and its statement write one row, gave `ALTER TABLE` one action without `USING`, had no
set-returning function in a select list, and always had a table that could start a join. It compared tables but
not indexes. With those added, 29 of 30 seeds differ on release 0.1.0: 20 on overlapping writes, and the others on
`DISTINCT ON`, `ALTER TABLE`, `ON CONFLICT` and the crash of a lateral join.

Overlapping writes need care to have one right answer. The outer write changes one row, because which row runs the
CTE depends on the scan order. PostgreSQL also checks `NOT NULL` on a row that it then skips, so a CTE that runs last
assigns only valid values.

`tests/sql/test_syntax_fields.py` covers the clauses that were accepted and ignored, which no comparison of results
can find until someone thinks of the clause.

The widened generator ran 500,035 generated statements on b98ab6a and 510,049 more on 1cb3558, without a difference. With the
comparisons of tables and indexes, that is 3.5 million statements.
