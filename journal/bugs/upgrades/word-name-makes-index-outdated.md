# The word `name` in a routine made its unique index outdated

Found by the independent test of [the collation of names](../sql/cast-to-name-loses-collation.md), which had caused it.

- **Symptom.** After an upgrade, the first writers of a unique index on a routine with `profile->>'name'` or a variable `name` compared and rebuilt it. They could time out for ever, deadlock, or get 55000.
- **Cause.** The word anywhere in a body counted as a use of the type. And a routine counted as called if its name was any part of a word.
- **Fix.** `catalog/name_type_uses.cc` lists the positions where no type can stand, so an unforeseen one still counts. An earlier list of the positions where one does had missed three. A routine's name must be a whole word.
  The independent test of this fix found two positions that were excluded wrongly, `U&"name"` and a variable called `loop`. Both count now.
- **Rejected.** Binding the body by both rules: a PL/pgSQL statement has no types before its call, and depends on the caller's search path.
- **What remains.** The first writers of an index on a routine that does use the type, or that has the word beside `EXECUTE`, still do that work. A writer cannot check uniqueness before the index has the new keys, and only its own settings may reproduce the old ones.
  `test_writer_does_not_compare_an_earlier_unique_index` is the expected failure.
- **Cost.** None.
- **Test.** `name_type_uses_test.cc`, and `test_writers_do_not_compare_a_unique_index_on_a_routine_with_only_the_word_name`.
