# A scrub of a slice reported damage in files that had been removed

**Found by** the simulator (`random_on_slices`, seeds 501226 and 501556 of 0.2.0), as "damage without a disk fault".

**Cause.** From the traces and the code: a slice copy that left a node stopped its merges and removed its files, but did not wait for a scrub that still held its pages. A whole volume's deletion did wait.

**Fix.** Both close the store first, which waits for the calls in progress and fails later ones.

**Cost.** None.

**Test.** The random schedules on slices check for it. No directed schedule shows it.
