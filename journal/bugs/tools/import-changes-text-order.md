# An import changed the order of text

- **Symptom.** `db import` from a database with a linguistic collation printed a note and exited with 0. `ORDER BY`, `BETWEEN` and `CHECK` then meant something else.
- **Fix.** It refuses, also with `--check` and `--skip-unsupported`, unless it gets `--byte-order`. It sorts about 100 strings on the source in both ways. A locale's name does not tell, and `'a' < 'B'` alone misses a collation that differs only in accents or punctuation.
- **Test.** `test_import_sources.py`.
