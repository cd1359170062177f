# Sessions waited without end for the units that a schedule had taken in a crash

Found by the independent test of the core.

**Symptom.** 400 sessions delayed a neighbor's schedule. After a crash with a late gateway, the schedule had the units, and no session got a reply in 120 s, not even the 176 that had resumed. A busy neighbor's cache did the same on a host that was short of memory.

**Causes.** Only minimum sizes gave way to a starting compute's state, and only with their units. And a resumption that waited for the host had no timeout, while the gateway's other requests queued behind it.

**Fix.** Schedules give way too, after the minimums, and the state reserves its memory, which neighbors' caches give up as for a schedule. If the host still cannot grant the units, the remaining sessions end with 57P02 after 15 s without growth. That timeout is shared, since a gateway resumes only a few at a time.

**Rejected later.** Keeping the idle ones in their gateway until their next request. No compute would know them, so `pg_terminate_backend`, idle timeouts and connection limits would miss them, and their temporary tables and marks would expire anyway.
A longer timeout only delays the requests of the sessions that wait behind them.

**Tests.** `test_late_sessions_take_their_units_back_from_a_reservation` and `test_sessions_that_find_no_room_after_a_crash_end` in `test_delayed_shrink.py`, and `HostBudgetTest.BusyNeighborGivesItsCacheToResumingSessions`. `ResumptionMemoryTest.SessionWaitsForTheHostsGrant` has the timeout as an expected failure.
