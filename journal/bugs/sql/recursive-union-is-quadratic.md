# A recursive UNION took quadratic time once it spilled

**Found by** the independent comparison of single sessions with PostgreSQL.

**Symptom.** At one unit, 50,000, 100,000 and 200,000 rows took 1.3, 4.6 and 18.4 s.

**Cause.** Each time the table of seen rows filled, it became one more file, and every new row was searched in all of them.

**Fix.** A new file absorbs the older ones that are at most twice its size, so their number is logarithmic.

**Cost.** Each key is sorted again a logarithmic number of times.

**Test.** `RecursiveUnionTest.RowIsSearchedInFewSpilledSets` counts the reads of spill files.
