# Where a policy is evaluated

## Problem

alf.io protects 43 tables with policies. A hidden row must reach no expression of the user's statement, but the planner reorders conditions, merges
subqueries, derives conditions from `OR` and tests a row again after a lock wait.

## Options

These were compared by reading the planner. Only the last was built.

| Option | Result |
| --- | --- |
| Add the policy to `WHERE` | Conditions are sorted by cost, so `body::int > 0` runs first, and its error prints a hidden value. |
| Wrap the table in a subquery that accepts no conditions | Safe, but a lookup by primary key becomes a scan, and the target of `UPDATE` cannot be a subquery. |
| Security levels and leakproof functions, as in PostgreSQL | Every rewrite has to keep the levels, and every function needs a classification. One omission is a leak. |
| The policy belongs to the scan | Chosen. |

## Decision

The binder attaches the policies to the table's `FROM` item. One function builds every scan, and one builds every recheck after a lock. Both put
`policy IS TRUE` in front of their filter. A plain `AND` is not enough, since it continues after a NULL. The access planner also sees the policy's conjuncts, so they can choose an index.
A key range compares encoded bytes and calls nothing on a row, so it needs no leakproof mark.

The plan cache's key already held the role. It now also holds `row_security = off`.

Row estimates come from measuring index ranges. They are precise enough for a binary search for a hidden value, so `EXPLAIN` omits them.

A condition is stored as `SELECT FROM table WHERE condition`, which gives it the dependencies and renames of a view.

c96bea4 skips unknown fields of a descriptor, so it would serve every row. It does refuse a catalog entry of another format version. Only the entries that use a new feature get version 2, so other databases can still return to it.

## What failed

A view survives a rename by keeping the old names as aliases in `FROM`. A policy is printed without its `FROM`, so after a rename the catalog showed columns that no longer existed, although enforcement was right.
Printing now rewrites the condition with the current names.
