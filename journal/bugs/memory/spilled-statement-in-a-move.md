# A move of a spilled empty statement crashed every later compute

Found by the independent test of the core.

**Symptoms.** An unnamed statement of only a long comment was spilled, and the database moved. Each compute then got SIGSEGV while it loaded the saved sessions. Separately, a crash after a move lost a spilled unnamed statement (26000).

**Causes.** Restoring a statement without analysis took the first of no parsed statements. The saved session did not record that the gateway's copy had the statement.

**Fix.** It is restored as an empty statement, so a volume that is already in that state opens. The saved reference has one appended field.

**Test.** `test_spilled_statements_survive_a_move_and_a_crash` in `test_delayed_shrink.py`.
