# The state of a delayed shrink

A shrink waits for memory that it cannot take: sessions, cursors, the catalog, or an older statement. In 0.2.0 each limit handled that by itself, or not at all. Seven bugs followed,
which are in `bugs/memory/delayed-shrink-*.md`, `lowered-maximum-closes-listener.md` and `unnamed-statement-is-dropped.md`. The rule that they broke: **work is not throttled to free memory that it does not hold.**

## Design

`autoscaler::SizeLimits` holds the state, and sets every limit of the accountant. The gate, the arbiter, the stacks and the limits of notifications and statements read only those.

| Limit | Value |
| --- | --- |
| The ceiling of the state | `max_units`, or one unit more than the state needs. It falls with the state. It rises only while the catalog is loaded, or when work of an earlier maximum has added state, and never above that maximum. |
| The maximum of new transactions | That ceiling, or more for a statement that would fit `max_units` alone |
| The host's share | What the agent asks for, or what the state needs, up to the present size |

The stored form is the size, which the history's root page already had, and a second field that keeps an earlier compute's size for 5 minutes, for a crash before its sessions have resumed.
A resuming session counts as a transaction that began before the process, so the mechanism for older transactions grows the size for it, whenever it comes.

## Options

| Option | Result |
| --- | --- |
| A ceiling that always follows the state | Not built: new work adds state, so it would ratchet up without a bound. |
| The whole capacity of `max_units` beside the state, for all new work | Not built: an overload fills whatever the gate offers, and would delay the shrink for as long as it lasts. Only a statement that is about to fail gets it. |
| Counting older statements as state | Not built: later transactions would inherit that maximum, and delay the shrink in turn. The arbiter leaves their budgets out instead. |
| Raising the ceiling only when the size has passed it | 62 of 500 seeds of `lower_maximum_below_state` closed the gate: an older transaction had filled the spare unit exactly. The end of its statements now reports that growth. |
| Holding the size for a fixed time after a crash | Kept only for 2 s, so that a short host does not take the units first. A timer alone fails a session that resumes later. |
| Resuming without any limit | Not built: it needs no stored state, but could pass a `max_units` that was never lowered. |

## Tests

The simulator's `lower_maximum_below_state` (with crashes), `lower_maximum_below_statement`, `reclaim_units_of_state` and `reclaim_units_of_statement`, and
`tests/integration/memory/test_delayed_shrink.py`.
