# A database stayed down on a host whose disk hung

**Found by** the independent test of the core.

**Symptom.** An agent's file system was frozen. A compute that crashed there never started again, nor did one that failed over to it, beside healthy hosts.

**Cause.** The agent reported a fault only after a disk call had returned an error.

**Fix.** It also reports one when the write of an assignment or a start configuration has been pending for 5 s. The controller then moves the database as for an error.

The independent test of this fix found that a move off such a host never ended, because the old agent commits only once it has removed the compute's directory. After 5 s it now
commits without that, to a successor that waits out the read lease (`move_off_hung_disk`: 0 of 20 seeds before, 100 of 100 after).

A running compute still [hung at its next log line](../control-plane/hung-log-stops-compute.md).

**Cost.** None.

**Test.** The fleet simulator's `hosts_disk_hangs`: 0 of 20 seeds passed before, and 100 of 100 after.
