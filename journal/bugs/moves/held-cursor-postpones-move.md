# An idle cursor WITH HOLD postponed every move, drain and upgrade

Found by the review of the manual.

- **Symptom.** `db move` waited for as long as a session kept such a cursor. Beside one, a client that prepared a statement without a Sync, as asyncpg does, also kept that statement's table lock.
- **Cause.** A session with a cursor counted as being in a transaction, and the saved sessions had no rows.
- **Fix.** Such a session is idle. A move writes each cursor's columns, position and reachable rows behind the session's statements.
- **Limit.** All sessions are paused while the rows are written, so one with over 64 MiB still postpones the move. Writing them before the pause would need a second file, and a check that they have not changed.
- **Cost.** The pause grows with the rows. A compute of 0.2.0 cannot load such a file, but no database moves to an earlier release.
- **Test.** `test_held_cursors_follow_a_move`.
