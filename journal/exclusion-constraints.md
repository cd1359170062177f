# Exclusion constraints on a B-tree

## Problem

`EXCLUDE USING gist (hall WITH =, during WITH &&)` has to find an overlap without a scan, also among uncommitted rows. The engine has only B-trees, and no predicate locks.

## Options

Only the last two were written.

| Option | Result |
| --- | --- |
| A GiST tree | A second page format with its own redo, splits and purge, for one kind of check. |
| Lock the `=` keys until the commit | All bookings of one hall queue, and transactions that book two halls deadlock without any overlap. |
| Check again at the commit, as a deferrable key does | Correct, but the error comes from `COMMIT`, so `ON CONFLICT DO NOTHING` fails instead of skipping. Kept for deferrable constraints, and as the last check of all others. |
| That, and wait for overlapping uncommitted entries | Chosen. |

## Decision

The index starts with the `=` keys, whatever their declared order, and ranges sort by their lower bound. If any two ranges overlap, two neighbors do. Committed rows do not overlap,
so a new row is compared with its two neighbors. Other operators, or a second range, need all entries with the same `=` keys. A constraint with only `=` is a unique index.

A writer stores its entry and then looks for unfinished writers between the neighbors, so of two racing writers at least one sees the other. It erases its entry before it waits, which avoids a deadlock between them.

## What failed

The first version read each neighbor's row from the table. An uncommitted row cannot be read, and a `numrange` cannot be decoded from its key, so entries now carry the values of their keys.

`ALTER TABLE` builds the index before it records the constraint. Deciding the entry's layout by the constraint left those entries without values, and existing overlaps passed. The differential generator found it in its second seed.
