# A brief step of a host's clock hid all its later usage

**Found by** the independent test of the core.

**Symptom.** An agent's wall clock was a year ahead for 6 s. After its correction, `tusker usage` showed nothing more for that host.

**Cause.** The meter closes the hours before the clock's, and bills later usage to the first open hour. That never went back.

**Fix.** When the clock is over a minute before the first open hour, the meter goes on under the next id, from the clock's hour. The ledger adds the totals of different ids.

**Rejected.** Reopening the hour under the same id: the meter has forgotten its reported total, and the ledger keeps only the larger one.

**Cost.** None in format. Usage while the clock is wrong stays in the hour that it showed.

**Tests.** `UsageMeterTest.AddsToAReportedHourUnderANewIdWhenTheClockIsCorrected`. `IgnoresJumpsOfTheWallClock` required the later usage in the wrong hour, and now requires the same
total in the right one.
