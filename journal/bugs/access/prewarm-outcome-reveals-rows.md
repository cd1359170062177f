# A resize token learned rows from its prewarm file

Found by the independent test of the SQL fixes, as the remainder of `prewarm-file-runs-as-owner.md`.

**Symptom.** `SELECT 1 / (code - 7) FROM voucher` showed as `failed`, and with another constant as `succeeded`. `pg_sleep` under a condition showed as `running`.

**Cause.** The token chose expressions that were evaluated on rows. Every effect of that is a channel: the outcome, the duration, the wait events, the units and the page counters.

**Fix.** The file of a token below `admin` is only bound (`Sandbox::kBindOnly`), at the check too. The tables that it names are then loaded whole, with their indexes. What the token can observe depends only on their sizes.

**Rejected.**

| Option | Why not |
| --- | --- |
| Hide the outcome | The duration, the CPU demand and the counters remain. |
| Plan the statements, and load their key ranges | The planner probes indexes with the constants. The number of pages in a range reveals each leaf's first key to a binary search. |
| Pad each range to a fixed number of pages | The overlap of two such ranges shows in `buffer_pool_bytes`. |
| Refuse the file | The manual allows it. |

The first version read the argument of any function named `tusker_prewarm`. The independent test of the fleet's fixes crashed the compute with a routine of that name that has none.

**Cost.** A `resize` token can no longer select the rows of a table that exceeds the pool. Schedules that earlier releases stored do not name their token, and run as before. Each lookup of a cached plan has one more virtual call, which was not measured.

**Tests.** `test_prewarm_of_a_resize_token_does_not_depend_on_a_row` and `test_prewarm_of_a_resize_token_loads_whole_tables` in `test_schedule_prewarm.py`.
