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

If a routine in the predicate says that the row has no entry, the writer still computes the key, ignoring a data error, and checks it.

**Left.** An entry stays if both the key and the predicate give other results, and the predicate now excludes the row. Finding it would
take a scan for every row outside the predicate. `tests/known_issues/test_indexes.py` shows it.

**Test.** `tests/differential/scripts/changed_index_functions.sql`.
