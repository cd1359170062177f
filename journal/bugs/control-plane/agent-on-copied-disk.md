# An agent on a copy of another's disk shared its generations

**Found by** the independent test of the operator's tools.

**How it showed.** A replacement host started from a disk snapshot, under the same name. Nothing served while the first host hung, and afterwards the two computes fenced each other.

**Cause.** The takeover of a name spared each generation that the new agent served, so that a change of address closes no session. An agent starts computes from its saved assignments before it registers.

**Fix.** It spares only the computes that the agent has found running.

**What remains.** Such an agent that restarts once more before it has registered finds its own computes, and is not told apart.

**Cost.** An agent that changes its address after a reboot starts each compute twice.

**Test.** `test_an_agent_that_takes_the_name_of_a_silent_one_fences_its_computes[copied_disk]`.
