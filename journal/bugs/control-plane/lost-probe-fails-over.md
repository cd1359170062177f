# One lost packet failed a healthy compute over

**Found by** the independent test of [the fix for failovers of live computes](../control-plane/failover-of-a-live-compute.md).

**Symptom.** While an agent was down, one dropped SYN from the controller to a compute closed all its sessions.

**Cause.** A probe waits 500 ms, and the kernel resends after 1 s. An unanswered connection counted as a death even though the compute answered its storage nodes.

**Fix.** While it answers them, the controller repeats the probe for 2.5 s.

**Cost.** A host that only its storage nodes reach fails over 2.5 s later. A dead host does not.

**Test.** `tests/integration/control_plane/test_lost_probes.py`.
