# Cached plans under changing data and parameters

## Problem

A cached plan was replaced only when a table's size changed fourfold. A sale changes values, not sizes: a plan made
while every seat was free took 150 ms instead of 0.4 once they were sold. A plan also knew nothing of `$n` values, and
the first literal decided the plan of all later ones. Some plans were bad even when fresh, because estimates assumed
independent columns and evenly spread rows.

## Options

| Option | Verdict |
| --- | --- |
| A background `ANALYZE` after many changes | Not built. It needs a timer or write counters in 3,000 idle computes, reacts in seconds at best, and does nothing for parameters or correlated columns. |
| Plan each execution for its values | Not built. Parsing and binding alone take 5 µs, against 1.6 µs for a whole cached point read. |
| Measure the index ranges before every execution | Not built. Two descents for each index would at least double a short range read. |
| Measure only after an execution has proved expensive | Built. |
| Abandon a running execution and plan again | Not built. It would save the one slow execution, but repeats `nextval` calls and cannot apply once rows have been sent. |

`src/sql/planner/README.md` has the rules. A count from two descents is the statistic that matters most, and it is
never out of date. Column statistics are sampled only while an expensive join is planned.

## What went wrong on the way

- `EstimatePosition` weighs all children of a node alike, so it overrates a range in a small last subtree, which is
  where new rows are. `EstimateEntryCount` counts cells between the two paths instead.
- Before a sale, `status = 'held'` and `cart_id = $1` both find nothing, so measuring gives a tie. A margin of
  log2(rows for each value) breaks it in favor of the index that stays selective.
- A plan for each size of a range fills the statement's list with equal plans, which all have to be measured in turn.
  Equal plans are now merged.
- The observed cost was at first capped by the cost of the rows that a filter was estimated to reject. Early in the
  sale the estimate was none, so nothing was learned, and a fresh seat claim stayed at 7 to 10 ms instead of 0.6. A
  filter is now assumed to reject a fifth, and the observation is capped only by the whole scan.
- The first `bench/plan_drift.py` counted a statement as slow until its next batch, 2 to 4 s later. Single comparisons
  such as 1.3 ms against 0.7 then showed as up to 3.4 s. It now repeats a slow statement until it recovers.

## Measurements

`bench/plan_drift.py --seconds 20`, a million seats, three alternating runs on an idle 32-vCPU machine. The figure is
the worst median of seven executions under the cached plan, in ms, without `ANALYZE`.

| Statement | Before | After |
| --- | --- | --- |
| Seats of a cart | 146, 208, 244 | 1.2, 1.0, 1.1 |
| Claim | 35, 37, 36 | 1.5, 0.9, 1.4 |
| Sold seats of a row | 146, 147, 143 | 0.8, 0.8, 0.8 |
| The same through a join | 146, 255, 143 | 1.2, 0.9, 1.2 |
| Cheapest free seats, for which no index fits | 173, 154, 145 | 70, 66, 68 |

Instructions for one cached statement of `sql_session_benchmark`, counted by callgrind, and its CPU time in ns in the
same three runs:

| Statement | Instructions before | After | ns before | After |
| --- | --- | --- | --- | --- |
| Point read | 10,976 | 11,031 | 1,547 to 1,603 | 1,583 to 1,699 |
| Seat map | 65,503 | 65,810 | 6,546 to 7,112 | 6,723 to 6,985 |
| Order lookup | 32,068 | 32,111 | 4,024 to 4,447 | 4,186 to 4,706 |
| Sale | 65,448 | 65,381 | 9,578 to 10,711 | 9,975 to 10,384 |
| Counter | 26,107 | 25,973 | 3,830 to 4,667 | 3,944 to 4,242 |

## Costs

The execution that reveals a bad plan is slow, and so are those that run beside it. If the sizes fit and only the
order of the rows is unlucky, it takes two. An observation decays, so such a plan is tried again within two minutes.
