# `db recover` was refused under a live writer

**Found by** the independent test of the control plane.

**Symptoms.** The storage nodes and the controller restarted, four nodes returned, and the compute kept running. Every commit failed, `db status` said
`ready`, and `db recover` said that the database serves already. A review added that the lowered assumption survived a drop.

**Cause.** The new leader could not audit the record with four restarted nodes, so it confirmed no generation. Both commands only asked whether the
compute had opened the volume.

**Fix.** `db recover` is accepted for an unaudited database, and the audit uses its lowered assumption, so the writer resumes with its sessions. The
assumption ends with the audit, or with a drop. A database whose agent reports a lost quorum, and that is unaudited or has fewer than four current
copies, is `stalled`. An idle database shows that only after its first attempt to commit.

**Cost.** None measured.

**Test.** `test_recover_resumes_a_live_writer_with_four_restarted_nodes`.
