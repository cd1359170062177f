# New statements were charged for the memory of older ones

Found by the independent test of resizing.

- **Symptom.** After a lower maximum, an older transaction's cursors made a query of 0.6 MB fail with 53200. Beside an older report, queries of 0.2 MB took 2 s instead of 6 ms.
- **Cause.** The size rose for the older work, but the ceiling could not. The arbiter compared all budgets with the new maximum, so only its bypass of a stalled queue let work through.
- **Fix.** The ceiling rises with state that an earlier maximum has allowed. The arbiter leaves earlier budgets out, for a lower maximum and for a short host.
- **Cost.** While a shrink is delayed, each pass of the arbiter visits every holder once more.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`, and the simulator's `lower_maximum_below_statement` and `reclaim_units_of_statement`.
