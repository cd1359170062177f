# An index on a function whose result had changed kept the entries of deleted rows

Found by the independent comparison of single sessions with PostgreSQL.

**Symptoms.** With an `IMMUTABLE` wrapper around `timestamptz::date` and two time zones, `count(*)` counted deleted rows, and an upsert
looped forever. A delete could also erase another row's unique entry.

**Cause.** A writer computed the old entry's key again and erased it blindly. Scans trust an entry to have a row.

**Fix.** For an index that calls a routine, the writer first checks that the computed entry belongs to its row. If not, it finds the real
one by a scan of the index, whose nearby entries it keeps for the following rows, up to 8 MiB. An upsert trusts the entry, as PostgreSQL's
does, and gives XX002 if an earlier release left one without a row.

Having scans check the row instead was rejected: an updated row would still have two entries, and a deleted key would stay taken.

**Cost.** Not measured: one more lookup for each erased entry of such an index, and at least one scan of it for a statement that meets a
changed result.

**Partial indexes.** That left the entry if both the key and the predicate gave other results: nothing showed that a row outside the predicate had one.
A scan for each such row would make deletes quadratic. So an index whose predicate calls a routine has a reverse tree from the row's key to the entry's,
and its writers compute nothing to erase an entry. That about doubles such an index's size and writes (not measured), and adds a field to its descriptor.
One that an earlier release built is rebuilt after the upgrade if a key calls a routine too. Without a reverse tree, its writers compute a key without routines outside the predicate too, ignoring a data error.
They once did so for any key, and an ignored error left a half-written row if the routine had written (found by the independent test of clients).

**Test.** `tests/differential/scripts/changed_index_functions.sql`.
