# Definitions ignored the storage quota

**Found by** a review of the code, and then shown: 20 MB of views were accepted under a quota of 4 MiB.

**Cause.** Only the table writer and the index builder called `RequireSpace`.

**Fix.** A statement that creates an object, or adds a column, constraint, default, label or comment, requires space too, unless it changes nothing. The check is not in the catalog's own
write, because `DROP`, `TRUNCATE` and `REVOKE` also store entries and must work on a full database.

**Cost.** A database past its quota refuses such statements with 53100.

**Test.** `test_catalog_quota.py`.
