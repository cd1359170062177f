# A clock difference below 5 s, or a paged listing, hid commits from a restore

**Found by** the independent test of backups, and the check of the earlier tests' leads.

**Symptom.** One host was 4 s ahead. After a move, a restore to the database's own `clock_timestamp()` exited with 0 and lacked two commits. With 60 s, the same happened if the listing had a log object but not its clock marker.

**Cause.** Times that were out of order by up to 5 s counted as concurrency, because a commit read the clock before it latched its status page. A listing is no snapshot, and the absence of a marker in it was taken as a fact.

| Option | Verdict |
| --- | --- |
| The clock marker without its threshold | The archiver looks once a second, so it misses small differences. The marker also moves commits to its own time, which is wrong for a time that was read from the database. |
| The arrival time of the log at the archiver | A copy that lags looks like a clock that is behind. |
| Refuse any measurable difference between the clocks | With the milliseconds that NTP leaves, no time of a busy database could be restored. |
| List the markers a second time | It doubles the requests of some stores, and misses a lost marker. It remains for objects of earlier releases. |

**Fix.** A commit reads the clock under the latch, and a restore refuses a time that any later commit does not exceed, without a threshold. A timing marker records a step that the objects' names hide.
Each heartbeat bounds the host's offset by its round trip. An offset that is certain to exceed 100 ms goes into that marker, and a restore then refuses the times on which the two clocks disagree.
The nonce of a log object tells which markers precede it, so that a missing one is noticed.

The first version still omitted a commit after a move to a host that is behind, if the later commit was not archived yet, or none followed. So a restore to one of the last ten minutes
waits for the log that the copies have, and the log of such a move gets a marker with the time that the new host showed.

It also applied each marker to every time within its skew, so two seconds on a host that was an hour ahead refused the previous hour. Only the commits next to the time matter, because the log is in order.

**Limits.** Below 100 ms, a restore is exact on the compute's clock only. In log of earlier releases, a time between two concurrent commits that are out of order is refused; the error has the nearest one.
That happened to none of 100 random times in an archive of 0.2.0 with 2,000 concurrent commits.

**Cost.** One more PUT for each log object while a clock is wrong. A restore of a busy database to a recent time waits for its next log object.

**Tests.** `test_restore_clocks.py`, `test_every_restore_of_a_faulty_history_is_exact_or_fails`, and five cases of `RestorePointTest`.
