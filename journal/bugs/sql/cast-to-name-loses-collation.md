# A cast to `name` lost its input's collation

Found by the independent comparison of single sessions with PostgreSQL.

- **Symptom.** `lower(label::name)` left `É` unchanged.
- **Cause.** Every value of type `name` had the collation "C". PostgreSQL gives it that only where no input has a collation.
- **Fix.** The binder derives it like any other, also through subqueries, arrays and routines. Text of semantics version 1 gets `COLLATE "C"` after such a cast when it is loaded, so indexes, checks and generated columns keep their meaning.
  An index on a routine whose string body has such a cast is compared with its table, and rebuilt if it differs. If 0.2.0 built it and the routine passes that value to another routine, neither set of rules reproduces it, so it needs `REINDEX`.
- **Rejected.** Giving stored text the new meaning, and rebuilding its indexes: generated columns would be stale, and checks could fail on old rows.
- **Cost.** An object whose text has such a cast is stored with version 2, which 0.2.0 refuses. All others keep version 1. A column that `CREATE TABLE AS` makes from such a cast still has "C". Speed was not measured.
- **Test.** `tests/differential/scripts/name_collation.sql`, and `test_stored_casts_to_name_keep_their_meaning` on data of 0.2.0.
