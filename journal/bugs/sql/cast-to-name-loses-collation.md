# A cast to `name` lost its input's collation

Found by the independent comparison of single sessions with PostgreSQL.

- **Symptom.** `lower(label::name)` left `É` unchanged.
- **Cause.** Every value of type `name` had the collation "C". PostgreSQL gives it that only where no input has a collation.
- **Fix.** The binder derives it like any other, also through subqueries, arrays and routines. Text of semantics version 1 gets `COLLATE "C"` after such a cast when it is loaded, so views, checks and generated columns keep their meaning. An index with such a cast is rebuilt.
  An index on a routine whose string body has such a cast is compared with its table, and rebuilt if it differs.
- **Rejected.** Giving all stored text the new meaning: generated columns would be stale, and checks could fail on old rows.
- **Failed.** Indexes first got the `COLLATE` too, so `ON CONFLICT (lower(label::name))` no longer matched. And routines' results changed in places where no `COLLATE` can stand, which left indexes with stale keys.
  The independent test of the fix found both, and then two more:
  - The added `COLLATE "C"` overrode a `COLLATE "default"` in the same expression, so a view changed its rows, and an index on a routine with an SQL-standard body missed rows.
    There the cast now becomes `COALESCE(cast, NULL::name)`, whose "C" is implicit. Only comparing the index would have left the view wrong. `test_stored_cast_to_name_does_not_override_an_explicit_collation` covers it.
  - A stored `ON CONFLICT` target still got the `COLLATE`, and failed with 42P10. It now stays unchanged, like its index. `test_stored_conflict_target_with_a_cast_to_name_matches_its_index` covers it.
  - A third test found that `COALESCE` renamed a view's column and refused a set-returning function, and that a subquery's column with `COLLATE "default"` changed the keys of an index.
    The wrapper is now `GREATEST`, a cast that names its column gets none, and an index on a routine with that clause is compared with its table.
  - It also found stale indexes on a `name[]`, on a cast inside `EXECUTE`, and on a cast of an [empty `"char"`](empty-char-equals-empty-string.md). They now count as outdated.
    We rejected counting every index of 0.2.0 on built-in functions too: no query reads an outdated index, and a unique one is rebuilt by its first writer.
- **Second fix.** Parameters and variables of a string body, fields, items of `FROM`, routines' sets and arrays, and columns of `CREATE TABLE AS` now follow PostgreSQL too. Indexes on such routines are compared, and
  generated columns are [repaired](../upgrades/generated-columns-keep-stale-values.md). A stored item of `FROM` gets the `GREATEST`, because no `COLLATE` can stand there. A set cannot, and takes the new meaning.
- **Failed again.** The independent test of that fix found indexes on an `OUT` parameter, a cursor's parameter and `_name` that stayed stale, because the upgrade looked for patterns of tokens. Now the word anywhere in a body suffices.
  Comparing every earlier index that calls a routine was tried and undone. In the next test's upgrade, the writers of an ordinary unique index each began its rebuild, and with a `statement_timeout` of 1 s all 545 failed. Writers of two such tables deadlocked. That remains for the indexes that are compared.
  It also found that the only earlier rules were ce991b7's, which do not reproduce 0.2.0's values if a routine passes a name on. `BindingRules` now has one value for each release, and an outdated index stores its own.
- **Later fixes.** [Stored text on other names](../upgrades/stored-text-on-names-changes-meaning.md), [the word `name` in a body](../upgrades/word-name-makes-index-outdated.md) and [SQL-standard bodies](standard-body-takes-argument-collation.md).
- **Cost.** An object whose text has such a cast is stored with version 2, which 0.2.0 refuses. All others keep version 1. Speed was not measured.
- **Test.** `tests/differential/scripts/name_collation.sql`, and `test_stored_casts_to_name_keep_their_meaning` on data of 0.2.0.
