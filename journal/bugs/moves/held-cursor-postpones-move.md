# An idle cursor WITH HOLD postponed every move, drain and upgrade

Found by the review of the manual.

- **Symptom.** `db move` waited for as long as a session kept such a cursor. Beside one, a client that prepared a statement without a Sync, as asyncpg does, also kept that statement's table lock.
- **Cause.** A session with a cursor counted as being in a transaction, and the saved sessions had no rows.
- **Fix.** Such a session is idle. A move writes each cursor's columns, position and reachable rows behind the session's statements.
- **Broken first,** and found by the independent test of this fix. With 280 cursors of 100 KB at one unit, the successor kept all rows in memory, and 60 sessions did not load. Both computes now spill each cursor,
  and what cannot be spilled counts in the check that the sessions fit.
- **Limit.** All sessions are paused while the rows are written, so one with over 64 MiB still postpones the move. Writing them before the pause would need a second file, and a check that they have not changed.
- **Cost.** The pause grows with the rows of all sessions: that test measured 2.6 s instead of 0.1 s for six million. A compute of 0.2.0 cannot load such a file, but no database moves to an earlier release.
- **Tests.** `test_held_cursors_follow_a_move`, `test_held_cursors_that_fill_the_memory_follow_a_move`.
