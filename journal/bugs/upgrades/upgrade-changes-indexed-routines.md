# After an upgrade, an index on a routine of a `COLLATE "C"` column missed rows

Found by the independent test of the operator's tools.

- **Symptom.** With a unique index on `normalize_login(login)`, a lookup missed `'Émile'` after the upgrade from ce991b7, and a second one committed.
- **Cause.** A routine now takes its arguments' collation, as in PostgreSQL, so `lower` inside it gave another result than the stored entry.
- **Fix.** Every index of an earlier release that calls a routine counts as outdated: no query reads it, and the compute rebuilds it after its start. Until then its writers compute
  the old results of direct calls, so it goes on refusing duplicates. A partial index with routines in both a key and its predicate is rebuilt too, which removes the entries that
  deleted rows have left and gives it a reverse tree.
- **Failed attempt.** The first fix rebuilt only indexes with a "C" column or a `COLLATE` clause nearby. The independent test of that fix showed five other ways for the
  collation to reach a nested call, such as a `name` variable.
- **Cost.** Each such index locks its table once, while it is rebuilt. The rebuild has the database's default settings, with the table's schema first in the search path. At the end, it let a namesake in `public` win,
  which corrupted the index of a schema per tenant (found by the independent test of this fix). A routine that depends on other settings of its callers still needs a `REINDEX` under those. Not measured. Stored generated columns keep their values.
- **Test.** `test_earlier_indexes_on_routines_are_rebuilt` in `tests/formats/test_stored_definitions.py`, on data that ce991b7 wrote.
