# `setval` chose the sequence of `lastval`

Found by the independent test of clients and SQL.

- **Symptom.** After a trigger's `setval` on another sequence, `INSERT INTO line VALUES (lastval())` stored the wrong parent.
- **Cause.** `setval` moved its sequence to the end of the session's list, as `nextval` does.
- **Fix.** It updates the value in place. Before the first `nextval`, the list ends with an entry for no sequence, so the session image keeps its format.
- **Cost.** None.
- **Test.** `tests/differential/scripts/last_sequence_value.sql`.
