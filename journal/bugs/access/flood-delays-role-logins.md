# Unauthenticated logins delayed each login of a database's roles by 50 ms or more

**Found by** the review of [an earlier fix](login-lockouts.md).

**Cause.** A compute answers at most 200 lookups of verifiers a second for failed logins. 180 of them went to single logins, which under a flood are the flood's, and everyone else waited for one of the other 20.

**Fix.** While logins wait, every lookup is a shared one, so one starts every 5 ms. A reply with many roles counts as several, so a database with 1,000 roles still gets about 20 a second. The bound on the compute is unchanged.

**Rejected.** Starting SCRAM with the previous reply's verifier and confirming it afterwards would need no wait, but refuses a role that was created or given another salt just before.

A role's login over loopback without TLS, beside up to 2,000 startup packets a second that are never answered. Each run has 40 logins, on a loaded machine, and the versions alternated.

| Version | Median without the flood | Median with it | Maximum with it |
| --- | --- | --- | --- |
| Before | 7, 6, 7 ms | 57, 57, 56 ms | 64, 111, 67 ms |
| After | 6, 6, 6 ms | 10, 13, 12 ms | 17, 18, 20 ms |

**Cost.** Beside a flood that waits for its replies in batches of 50, the median rose from 6 ms to 12 to 14 ms, because the old waits slowed that flood too. The maximum was 12 to 64 ms before, and 24 to 31 ms after.

**Test.** `ConnectionSlotsTest.LoginsPastTheLimitShareAllOfItsQueries`.
