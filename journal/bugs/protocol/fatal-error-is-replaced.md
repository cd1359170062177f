# A lost quorum replaced a session's FATAL error, and two hazards of moves

The first was found by the independent history check, and the others by the review of the code. Those two were not reproduced, and have no test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A terminated session got FATAL 58000 or 08007 instead of 57P01. | Its last output was discarded like any other. | The reason of the termination shows no data, so it stays. |
| A null dereference was possible for a held reply that had only state changes. | The connection released its buffers if they had no output. | State changes keep them. |
| A cancel request could hit the next request. | The gateway kept it during a resumption that met a move, although the resumption answered its request. | It is dropped when the session becomes idle. |

**Test.** `test_terminated_session_is_told_why_although_its_reply_is_discarded`.
