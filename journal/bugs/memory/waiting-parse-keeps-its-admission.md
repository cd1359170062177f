# Long statements that waited to be prepared delayed others

Found by the independent test of the fix that makes Parse wait for a migration, which introduced it.

- **Symptom.** At a `max_units` of 1 or 4, with 198 different statements of 30 KB or 60 of 100 KB behind a migration, an unrelated statement of that length waited for over 10 s.
- **Cause.** A waiting Parse still counted the statement that it had put into the plan cache. With its message that exceeded 64 KiB, so it kept a pinned budget, and a few dozen filled the pinned share.
- **Fix.** A Parse of up to 256 KiB returns its budget when it begins to wait, and its message counts as waiting input. That alone covered 170 waiters at 1 unit, because each also kept a second, empty buffer
  of the message's size, which is now freed.
- **Limit.** Waiting input may take a third of the capacity. Further waiters keep their budgets, or they would leave no memory in which to parse any of them.
- **Also found.** [Unnamed statements fill the memory](unnamed-statements-fill-memory.md), with or without a migration.
- **Test.** `tests/integration/memory/test_long_parse_waits.py`.
