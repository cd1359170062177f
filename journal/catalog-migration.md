# Migrating an earlier catalog once

**Problem.** Definitions of releases before 0.2.1 were adapted at every load, and stored only with their next change. An outdated index was verified in the background under the settings of up to 32 callers,
and a unique one was rebuilt by its first writer, inside that writer's transaction. So every row write walked the table's indexes looking for one, planning reported each statement's settings to the rebuilder,
and writers could deadlock or time out in a rebuild. An inner view that was stored before the view that reads it changed that view's rows. A unique index on a routine that read a view was not recognized, and accepted duplicates.

| Option | Finding | Decision |
| --- | --- | --- |
| Migrate before the compute accepts any session | The agent allows 10 s for loading a catalog, and gateways give up resuming after 15 s. A large rebuild would need exceptions in both. | Rejected. |
| Lock the affected tables before sessions start, and rebuild while the other tables serve | It needs no change outside the SQL layer. Waiting statements show in `pg_locks`, and can be canceled. | Taken. |
| One transaction for each index | A crash loses less, but a writer could get in between two of them and be refused. | Rejected. All indexes share one transaction, with a savepoint each. |
| Rebuild every suspect index under the default settings, with no comparison | All seven indexes of `tests/formats/caller_settings.sql` depend on their callers' search path, time zone or a custom setting. By reading, the callers' keys would miss the rebuilt entries of most, and the unique ones would accept duplicates without a message. | Rejected. The comparison stays as a guard. Such an index now waits for `REINDEX`, where it used to be verified under a caller's settings. |
| Suspect every index on a routine | It would close the whole class of missed dependencies, but locks tables in upgrades that need nothing. | Rejected. A routine that names any view is suspect instead. |
| Delete the adaptation at load | A replica of this release can load the catalog of a writer of 0.2.1, which has not migrated it. | It stays, for objects that are still stored in an earlier form. |
| Delete `BindingRules` | Only they tell a stale generated value from one that a replaced routine computed, which must be kept. | They stay. |

**What went.** The background rebuilder, the rebuild by writers with its three lock modes, the choice of the lowest semantics version at every schema change, and the rescue of 0.2.0's unlinked journal segments.

**Tests.** 42 tests prepared their data by running three earlier releases, which a cold CI had to build, at about 30 minutes of CPU time each. They now open recordings of those runs, 1.9 MB in all.
The tests that ran this release beside those programs are gone with the rolling upgrade from them.

**Not done.** The gates on protocol versions below 5, and the storage nodes' conversion of page files while they serve, are still in the source.
