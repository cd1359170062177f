# `tusker bench compare` could abort in its cleanup

**Found by** a measurement of the release, once, with `--variant bulk`.

**Cause.** From the code: a shell loop ran `find -delete` on the copies of PostgreSQL's log. Ending the shell left a running `find` alive, which removed files under `remove_all`.

**Fix.** A thread removes the segments, and is joined before the directory is removed.

**Cost.** The comparison waits up to a second for that thread, outside its measurements.

**Test.** None: the race was not reproduced. The comparison was run once after the change.
