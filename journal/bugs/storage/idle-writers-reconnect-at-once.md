# Idle writers all reconnected in the second in which a zone returned

**Found by** the runs of [scale-out.md](../../scale-out.md), in which every on-sale stalled for 1 to 3 s at that moment.

**Cause.** An idle writer's timeouts grew with each attempt, so it nearly always had a connection attempt pending. Hundreds completed at the kernel's next retransmission,
and their handshakes took the host's CPUs. A new leading controller also announced every node as restarted, which is fixed separately.

**Fix.** A writer that has its quorum, and got no answer from the node's machine, keeps the short timeout and waits a random 5 to 10 s before the next attempt.

**Cost.** None for a writer with work, which does not wait for that delay. The stall was not measured again on separate machines.

**Test.** `ConnectingTest.APeerThatAcceptsButStaysSilentIsNotUnreachable` covers only the distinction between an unreachable node and a slow one.
