# A short host closed the transaction gate

Found by the independent test of resizing.

- **Symptom.** Beside a busy neighbor, 100 updates of unlocked rows got no reply in 30 s.
- **Cause.** New work was admitted against the size that the host had asked for, which idle sessions alone exceeded.
- **Fix.** The admission cap is at least what the state needs.
- **Cost.** None: the neighbor gained nothing from the throttle.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`, and the simulator's `reclaim_units_of_state`.
