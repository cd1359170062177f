# Waiting input and stacks filled the cap

**Found by** `test_20000_sessions`, and the independent test of resizing.

**How it showed.** 20,000 messages of 1.7 KB hung a database of 2 units. Sixty statements of 2 MB stalled, and lost one connection every 10 s. Thirty statements that could not be undone had not ended after 100 s.

**Cause.** The first KiB of every message arrived on its initial credit, 25 MB in all. Admitted statements parked for their parser's memory, and their stacks took the rest, so that no job could start.
The arbiter waited for holders that were waiting for a stack. A message whose admission failed ended its session.

**Fix.** Input that would wait goes back to the gateway, and is recalled for 64 connections at a time. Stacks leave 1 MiB of headroom. Memory that no restart releases is *pinned*, and all but one
statement together pin a sixteenth of the maximum. A message that cannot fit fails only its statement. [The rules](../../../src/memory/README.md) have the argument.

**Attempts that failed.** The gateway sent only the header of a long message, which messages just under 1 KiB defeat; that path is removed. Charging the input alone left about 20 statements a second. A limit of zero on
pinned memory would serialize every COPY.

**Cost.** Two more kinds of link record, and a round trip for each returned message while memory is short.

**Tests.** `LinkTest.InputWaitsInTheGatewayWhileMemoryIsShort`, `test_many_sessions.py`, `test_memory_pressure.py`, and the simulator's `exhaustion_scenarios.cc`.
