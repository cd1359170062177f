# Statements inside functions

## Problem

Snapshot advance reruns a statement, and a stackless lock wait unwinds it. Both assumed that a statement contains no other.

| Design | Outcome |
| --- | --- |
| The whole call is one statement, with a new command id for each inner one | Rejected. Every conflict on a hot row would repeat the whole call while it holds that row's lock, and `READ COMMITTED` would have one snapshot for all inner statements. |
| `transaction::NestedStatement` takes the place of the current statement | Chosen. A conflict reruns only the inner statement. |

To an inner statement, the function's earlier reads are those of earlier statements. If one has changed, a client's transaction would
fail with 40001. But no client has seen these reads, so the outermost statement is rerun instead. In
`tests/integration/sql/test_routine_load.py`, 16 sessions read and then update one row 1,500 times without an abort.

A stackless wait unwinds the whole call, because the interpreter's state is on the fiber's stack. The call keeps its locks and runs again.

An advance of the snapshot for handlers of `unique_violation` was written and removed: the engine does that under any savepoint.

## Sharing

Programs and their statements are entries of the plan cache, so they need no eviction or invalidation of their own. Variables are the
parameters of an inner statement. An expression that reads no table is compiled with the program, and runs without a plan.

## Cost

Instructions in process, from cachegrind: the difference between 22,000 and 2,000 runs, on the schema of `statement_benchmark.cc` with
40 sections. The outer statement is a cached one of the simple protocol, without the formatting of results. These are not timings.

| Statement | Instructions |
| --- | --- |
| `SELECT 1` | 6,972 |
| A point query | 10,338 |
| A function that loops over 10 point queries | 69,221 |
| An `UPDATE` of one row, with its commit | 24,969 |
| A function with only that `UPDATE` | 28,526 |

## Array variables

`a[i] := x` rebuilt the array, so filling one was quadratic. Now the first such assignment or append expands the variable into a vector of values.
Subscripts and dimension functions in compiled expressions read that vector, and any other use flattens it once. Editing the flat form was rejected
without a measurement: its offsets precede the data and its integers vary in width, so each assignment would still move a linear number of bytes.
The vector costs 16 bytes an element, and up to four times that after growth in the arena.

At first each index kept its own buffer. Moving one element of 100 KB through 2,000 indexes then took 200 MB, where the flat form had needed 100 KB.
Now assigned bytes go to one buffer of at least the array's size, and a full buffer is compacted by flattening and loading the array.

CPU time of `sql_shell` in ms, of which about 12 are its start, in three alternating runs on an overloaded machine:

| Loop | Before | After | After, 1,000,000 times |
| --- | --- | --- | --- |
| `a[i] := i`, 10,000 times | 789, 787, 785 | 15.6, 14.5, 16.2 | 317, 202, 264 |
| `a := array_append(a, i::text)`, 10,000 times | 786, 734, 824 | 17.1, 14.4, 17.2 | 302, 394, 296 |
| `s := s + i % 7`, 2,000,000 times, which only gained a direct path for scalar assignment | 304, 277, 321 | 229, 233, 167 | |
