# `db import --check` accepted a source that the import then refused

**Found by** the review of [the check of indexes](dump-and-import-ignore-application-time-zone.md).

**Symptom.** With a `brin` index on a routine that depends on the time zone, or a user without `EXECUTE` on it, `--check` printed "The database can be imported", and the import failed after it had copied every table.

**Cause.** An index that lookups cannot compare was only checked in the copy, which `--check` does not make.

**Fix.** The source computes a digest of the keys in each zone. It hashes their binary form, since the text of a `timestamptz` differs by itself. Only if that fails is the copy needed, and `--check` then makes and discards one.

**What failed.** The first version changed the zone within one session. An independent test showed that a PL/pgSQL routine keeps its literals' values in its cached plan, so all digests agreed. Each zone now has a session, on one snapshot.
A second one found that a partial `brin` index whose predicate no row satisfies in the default zone passed: two counts of 0 agreed, although neither came from the index. Without a key to look up, the count's plan must now scan the index, or the zones are compared.
The independent test of the operator's tools then found that three zones miss a predicate such as `get_hour(at) = 22`, which was false in all of them. Every whole-hour offset is now tried. A condition that holds only in another fractional offset than +05:45 is still missed.

**Cost.** 29 scans of the source's table for each such index that no zone changes, in place of three checks of the copy's.
The independent test of that change found that a btree index with a null key took that path too, which tripled an ordinary import's time. Its lookup was planned as an `InitPlan`, which the check of the plan did not recognize. It is now always a `SubPlan`.

**Tests.** `test_an_index_of_another_time_zone_is_named` and `test_a_user_who_cannot_execute_the_routine_of_an_index_imports_it`.
