# Invoices were silently wrong after a failed disk or a restore of etcd

**Found by** the independent test of the fleet. A host whose disk refused writes was billed 59 of 239 unit-seconds, and its drain never returned. A restore of etcd turned 162 unit-seconds into 9.

**Causes.** An agent reported only what it had saved. Nothing noticed that etcd had gone back.

**Fix.** The agent reports after a save that has failed, or that has taken 5 s. The drain says when it waits for that report. The [detection of a rollback](../access/revoked-credentials-return.md) also records its period,
and `tusker usage` names the hours.

The lost usage itself [comes back from the agents](usage-has-one-copy.md).

**Cost.** An agent that restarts from an older file can spread the same usage over the hours differently.

**Tests.** `test_a_host_that_cannot_save_its_usage_is_billed_and_drained`, `test_only_a_rollback_marks_usage_as_incomplete`.
