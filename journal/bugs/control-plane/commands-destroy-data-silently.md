# Commands destroyed data or backups without saying so

| Symptom | Cause | Fix |
| --- | --- | --- |
| `db drop shop --purge`, meant for a dropped `shop`, deleted the serving one. | The serving database takes precedence, and nothing asked. | Every purge asks, and lists the databases of that name. It fails if they change while it waits for the answer. |
| `--archive-retention 1M` set 60 s, and the history expired. | Durations were converted to lower case. `1 5m` likewise meant 15 minutes. | Both forms are refused in every duration and relative time. A retention that discards history asks, and the value that was set is printed in words. |
| A retention was accepted without an archive. | It was stored, and then hidden. | The controller refuses it. `db status` has `backups`. |

**Options for the purge.** Asking only for a database without an archive would have kept more scripts working, but whether a script runs would then depend on the
cluster's state, and a purge also starts the archive's expiry. Refusing a shared name as ambiguous would break every job that recreates a database
and purges it, also with `--yes`.

**Why the API does not ask.** `purge=true` and a number of seconds are explicit already, and a second parameter would be added without thought.

**Tests.** `test_confirmations.py`, `TimeFlagsTest.RefusesAmbiguousDurations`.
