# A crash during a delayed shrink left sessions without a reply

Found by the independent test of resizing.

- **Symptom.** 1,500 sessions delayed a shrink to 2 units. After a crash, 889 got no reply in 70 s, and no login was answered.
- **Cause.** The new compute measured its state before the sessions had resumed, lowered its ceiling, and never raised it. Only a move held the size.
- **Fix.** Resuming sessions may use the stored size, and the ceiling follows them ([design](../../delayed-shrink.md)).
- **Cost.** 8 bytes in the history's root page, which older releases ignore. A restarted compute keeps its size for 2 s.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`, and the simulator's `lower_maximum_below_state`.
