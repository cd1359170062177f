# Two tests of the archive could run ahead of the controller's rounds

**Found by** a patched controller that adds up to 1.2 s at random to each periodic task. The tests of the control plane all passed with it, and two of the archive failed once each.
With the unchanged programs, each passed 18 of 18 runs.

**Causes.**

- `test_a_damaged_or_missing_object_is_an_error` cloned before the leader had created the archive's catalog. The clone's first image then failed, and in 1 of 14 such runs it left an object that no restore reads.
- `test_no_gap_follows_the_loss_of_the_archiver_and_the_controller`, by reading, stopped the controller between the round that gave the archiver its first task and the next, which gives the other copies their holds.

**Fix.** The first waits for the catalog. The second archives its row in a later batch than the first, which is 3 s later. Their assertions are unchanged.

**What remains.** A database has no holds in its first two seconds. If its archiver and every controller stop then, its archive can get a gap once the retained log is over its limit.

**Cost.** About 3 s of a test's time.

**Test.** Those tests.
