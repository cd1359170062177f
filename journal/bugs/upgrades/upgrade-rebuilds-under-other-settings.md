# The upgrade rebuilt an index under settings that its callers do not use

Found by the independent test of the fix in `upgrade-changes-indexed-routines.md`, and by reading that fix.

- **Symptoms.** An index on `get_day(visited_at)`, whose writers all use one time zone, was right before the upgrade and returned the next day's row after it. The same happened with a
  search path other than the default. Until its rebuild, a unique index admitted a duplicate if the `"C"` collation reached a nested call.
- **Cause.** Every earlier index on a routine was rebuilt under the database's defaults, which was a guess. Writers kept the earlier meaning only for the direct call.
- **Fix.** The compute compares the index with the entries that its rows give, by a count and a sum of hashes, first without a lock and then without writers. If this release's
  entries agree, the index is only marked. If the earlier release's agree, or the only difference is entries of deleted rows, it is rebuilt under the settings that have just reproduced it.
  Otherwise it is left as it is, no query reads it, and the next candidate is tried: the defaults with and without the table's schema first, and then the settings of each session that
  plans a statement on the table. Until then, writers compute the earlier release's keys at every depth of calls.
- **Rejected.** Deciding from the routines' text whether a collation can matter: names resolve by the caller's path, and `EXECUTE` hides them. Letting earlier routines ignore collations
  for good: their results would stay wrong, and `CREATE OR REPLACE` would break their indexes. One lookup for each row instead of the hashes: random reads under a table lock.
- **Later fix.** Until its rebuild, a unique index [admitted duplicates](outdated-unique-index-admits-duplicate.md) of the new keys.
- **Cost.** Each such index is scanned with its table two to four times, and is not read meanwhile. An unchanged index blocks only writers, for one of the scans. An index that no candidate
  reproduces (its routine was replaced, or reads a custom setting) stays unread until `REINDEX`, and is compared again after each start. Not measured.
- **Test.** `tests/formats/test_index_upgrade.py`, on data that ce991b7 wrote.
