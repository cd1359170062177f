# A stored routine with `'P+1D'` failed after the upgrade

Found by reading the changelog against the rule that stored definitions keep working.

- **Symptom.** 22007 for `+` in an ISO 8601 interval, or a time with a zone name but no date, in the body of a routine that ce991b7 had stored.
- **Cause.** Those spellings became errors, as in PostgreSQL. Only views, defaults, checks and restores were exempt.
- **Fix.** A routine records that this release created it outside a restore. Any other accepts the earlier spellings while it runs, since PL/pgSQL converts many literals only then.
- **Cost.** `Routine` has one more stored field.
- **Test.** `tests/integration/sql/test_earlier_definitions.py`.
