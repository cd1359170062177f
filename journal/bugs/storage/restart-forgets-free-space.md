# A restart just after a `DROP` kept the table's space

**Found by** the independent test of storage.

**Cause.** A root stored the count of free slots that still take space before its own checkpoint had added to it. Only that count starts the punching of holes.

**Fix.** The root also counts the slots that it supersedes. It costs nothing.

**Test.** `NodeLimitsTest.FreedPagesReturnTheirSpaceAfterARestart`.

## The last part of a drop

`test_a_dropped_table_gives_its_disk_space_back` failed once on an overloaded machine. By the code, a busy volume punches holes only above four times the redo memory. If a drop
spans checkpoints, its first part starts the punching, and a smaller rest stays for as long as the volume is busy. A volume now punches again whenever it has shrunk since
the last time. `NodeLimitsTest.ABusyVolumeReturnsTheSpaceOfADropThatSpansCheckpoints` shows that case.
