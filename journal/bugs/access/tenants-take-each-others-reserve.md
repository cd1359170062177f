# Two tenants took every owner's reserve, and a move enlarged a database's

**Found by** the review of [an earlier fix](application-takes-owner-reserve.md). Both were known issues.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a full gateway, the third database's owner got 53300. | All owners shared three slots. | The gateway keeps one slot for each database whose owner has no session. Only a first session can take those. |
| After each move or crash, an application with the owner's URL got one more session past `CONNECTION LIMIT`. | The next compute did not know which sessions used the reserve, so the application's name seemed new. | That is one of the session's reset values, which moves and crashes keep, and which earlier releases carry along. |

**Rejected.** Counting the last sessions that arrive as the reserve: their order is arbitrary. Ending another tenant's session to make room punishes one that was within its share.

**Limit.** The kept slots are at most a 32nd of a large gateway's, 500 by default, so that idle databases do not use up what a busy one leaves for roles. That many owners together can still take them.

**Cost.** A gateway with many databases refuses other sessions that much earlier.

**Tests.** `test_other_tenants_leave_each_owner_a_connection` and `test_an_application_gets_no_further_reserved_session_after_a_move_or_crash`.
