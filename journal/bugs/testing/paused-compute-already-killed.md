# A test killed a compute that its agent had already killed

**Found by** a run of the whole suite on a loaded machine: `test_a_clone_of_a_recovering_source_survives_a_change_of_leader` got `ProcessLookupError`.

**Cause.** `db recover` makes the agent replace the paused compute. The test killed the agent and then that compute, and looked up the agent's process id in between, with a command.

**Fix.** It looks up the ids first, and accepts a compute that is gone. It passed with the agent forced to act before and after the clone's request. Letting its wait accept a complete clone was undone after an independent check, since no leader would then change during the clone. The assertions are unchanged.

**What failed.** Pausing the agent too. The clone's request then got HTTP 503 in each of three runs.

**Cost.** None.

**Test.** That test.
