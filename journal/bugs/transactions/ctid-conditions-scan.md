# A condition on ctid scanned the table

**Found by** the independent test of the SQL fixes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A queue worker that updated its rows by `ctid` got 40001 because of other workers' rows. | The scan now recorded the version of every row. | `=`, `IN` and `= ANY` look up the key that the value contains. |
| `ctid = ANY (ARRAY(SELECT ...))` took time in rows times elements: 6 s for 6,000 of 60,000 rows. | Only an array without a subquery was sorted for searching. | The lookups, and for other operands, an uncorrelated subquery's array is sorted too. |
| After a transaction's own increment, other commits did not change its `ctid`, and a guarded update lost one. | The version of the sum replaced the stored header. | It extends that header. |

**Rejected.** Recording only the versions of the rows that pass the filter misses a value that the client has from a later commit. Decoding the value into key columns would parse bytes that a client supplies.

**Cost.** A `ctid` has one more byte, the length of its version.

**Tests.** The last three cases of `tests/isolation/scripts/ctid.txt`, and `LookupsByCtid` in `step_count_test.cc`.
