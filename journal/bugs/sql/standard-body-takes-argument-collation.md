# An SQL-standard body took `COLLATE "C"` from its arguments

Found while fixing [the collation of names](cast-to-name-loses-collation.md).

- **Symptom.** With `RETURN lower($1)`, `fold('É' COLLATE "C")` gave `É`. PostgreSQL gives `é`, because it binds such a body when the routine is created.
- **Cause.** Every routine's parameters took the call's collation.
- **Fix.** Those of a new SQL-standard body have the collations of their types. A routine of an earlier release keeps its rule, also when it is replaced, because migrations repeat `CREATE OR REPLACE` and nothing would rebuild its indexes.
  It is shown with the comment `/*argument collation*/`, so that a dump keeps the rule too.
- **Rejected.** The new rule for all routines. Stored views and checks would change, and [the first writers](../upgrades/word-name-makes-index-outdated.md) of each unique index on one would have to rebuild it.
- **Cost.** 0.2.0 refuses a database with a new such body that has a collatable parameter and a call that may use it. A dump that 0.2.0 made restores with the new rule.
- **Test.** `tests/differential/scripts/name_collation.sql`, and `test_earlier_standard_body_keeps_its_arguments_collation`.
