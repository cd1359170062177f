# A failover or undrop took the units of a schedule

Found by the independent test of the fleet.

- **Symptom.** A database with a minimum of 12 units failed over to a host of 16, or was undropped there. The sale on that host never got its 12 units, and nothing said so.
- **Cause.** The agent granted minimum sizes and schedules in order of request.
- **Fix.** On an overbooked host, minimum sizes give way to schedules. `db status` has `schedule_risk`, and there is an alert. Refusing every such undrop was rejected, since the grace period would run out behind a neighbor's schedule: only one whose own schedules conflict is refused.
- **Cost.** A database can run below its minimum while a neighbor's schedule is in effect, and shows `delayed`.
- **Test.** `tests/integration/control_plane/test_schedule_reservations.py`, and `HostBudgetTest.ScheduleGoesBeforeAMinimumThatOverbooksTheHost`.
