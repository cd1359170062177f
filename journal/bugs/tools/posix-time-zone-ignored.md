# A `TZ` in POSIX form was read as UTC

**Found by** the independent test of the operator's tools. With `TZ=JST-9`, `db restore --at "2027-03-01 10:00"` restored a moment nine hours later.
Schedules, usage reports and benchmarks had the same error.

**Cause.** `absl::LocalTimeZone` loads only zone files, and falls back to UTC without an error.

**Fix.** The C library supplies the offsets. It also falls back to UTC, so a local time is refused if `TZ` is neither a known zone nor in POSIX form.

**Cost.** None.

**Tests.** `TimeFlagsTest.AcceptsEveryFormOfTheTimeZoneVariable` and `RefusesALocalTimeInAnUnknownZone`.
