# A starting writer loaded its catalog beyond its cap

Found by the review of the fix in `delayed-shrink-after-cold-start.md`.

**Symptom.** On a host without free units, a writer with a catalog of 84 MB went on loading after 10 s, above a cap of 56 MiB. Logins then waited anyway.

**Cause.** The load gave up waiting, and the agent did not know why the compute was not serving. A catalog that fits the minimum size did not count as state, even where that size was not granted.

**Fix.** Only a grant below the cap is passed after 10 s. Otherwise the load waits. The compute reports that it loads the catalog, and the agent reports a host without room as a fault, so the database fails over as it does for the sessions of a move.

**Test.** `test_catalog_waits_for_units_within_the_cap` in `test_delayed_shrink.py`.
