# No database grew while its agent was paused or down

Found by the review of the documents, and reproduced by the independent test of resizing.

**Symptom.** With the agent paused, a statement of 100 MB waited until its timeout, and a schedule got no units.

**Cause.** Only the agent knew what was free.

**Fix.** The agent publishes its ledger in a file. After 2 s without an answer, a compute publishes what it takes, reads the others' claims, and backs off if the sum is too high (`src/control/host_ledger.h`).
The agent learns the sizes from the computes' reports, as after its restart.

| Option | Verdict |
| --- | --- |
| Let every compute grow to its maximum | It gives up the host's budget. |
| Give each a fixed share of the free units in advance | With 3,000 databases, no share holds a statement. |
| A counter under a file lock, or in shared memory | A paused holder would block the others, and shared memory cannot be simulated. |
| Write the ledger before each grant | A hung disk would stop all growth. |

The first version published only in the agent's review of each second, so a database that was younger than that found no ledger. It also let a compute grow back to its entry in the ledger after it had returned those units and another had taken them, as the independent test of the fixes of memory found.

**Limit.** If the agent stops between a grant and the write that follows it, that grant can be taken twice until the agent is back.

**Cost.** One unsynced file for each change of the budget, and one appended field in the compute's configuration. A compute that an earlier agent has started has no ledger until it restarts.

**Tests.** `tests/integration/memory/test_paused_agent.py`, `src/agent/host_ledger_test.cc`.
