# The last commit of a dropped database could stay out of the archive

**Found by** the independent test of the operator's tools.

**Symptoms.** If the controller crashed just after it had fenced a dropped volume, or the archiving node paused during that fence, a restore lacked the last acknowledged commit.

**Cause.** The fence was done once, and ended when four nodes had its marker. Nothing told the archiving node the commit point afterwards, because a dropped volume has no writer.

**Fix.** Each leader checks every dropped database until its archive has the end of its volume. If that end is unknown, or the archive is behind it without an error, for 6 s, the
leader opens the volume again, and then once a minute.

**Cost.** A new leader lists the archive of each dropped database. Not measured.

**Test.** `test_a_dropped_volume_is_opened_again_if_its_nodes_do_not_know_the_last_commit`.
