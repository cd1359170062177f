# The 58000 of a lost quorum comes late under overload

Found by the history checker with an on-sale of 6,000 sessions. **Open.**

**Reproduction.** `python3 -m history run --seconds 150 --round-seconds 50 --seed 506 --faults lose_quorum_past_timeout --onsale-rate 3000 --onsale-sessions 6000`, with the
resizer's sizes limited to 1 to 3 units, on a busy machine. In six outages each, ce991b7 had 8 replies later than 3 s after their request, by up to 4.3 s in the three that were read. The
present code had one, after 3.2 s. Without the on-sale's queries, 6,000 sessions got their errors within 1.1 s and 0.8 s.

**Cause.** The late requests were sent after `commit_timeout` had passed. They waited for CPU behind the on-sale's backlog, as a read would. A profile at 1 unit showed the whole quarter of a core
in use: 40% in statements, most of it in the scans and row locks that precede a first write, 5% in exceptions, and the rest in the protocol, the sockets and the volume. It showed no single cost to remove.

**Changed.** The turn that replaces expired output no longer waits for a stack (bug-full-cap-ignores-interruptions.md).

**Rejected.** Refusing a modification before it runs would save at most 40%, and would fail an `UPDATE` that changes no row, which succeeds now.

**Test.** None fails every time: it depends on the machine's speed.
