# Usage was lost at a stop, or billed under an old name

**Found by** a trial of the manual, and by the independent test of the control plane.

**Cause.** `tusker down` killed the agents, with up to a minute of unsaved usage. An hour's total was keyed by the database's id, and kept its first name.

**Fix.** An agent saves its totals on SIGTERM, which the local commands now send first. Its children must not inherit the blocked signal. Totals are keyed by
name too, in the agent and in etcd.

**Cost.** Stopping a paused agent takes 3 s longer.

**Test.** `test_usage_follows_a_rename_and_survives_a_stop`.
