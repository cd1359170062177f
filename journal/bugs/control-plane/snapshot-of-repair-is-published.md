# A snapshot of etcd from during a rebuild stopped a serving database

**Found by** the independent test of the operator's tools. With the storage nodes cut off after the restore, the compute was killed, and a database that had been dropped since committed again.

**Cause.** A volume under repair has too few copies for an audit, so such a record was acted on and published without any confirmation. The rebuild then opened the volume under a new generation.

**Fix.** A repair needs a current record: three used copies without a newer one. So do `db rebuild`, the release of a withheld assignment, and a restore in place that names another database's id.

**Cost.** None. A rebuild needs those three copies anyway.

**Tests.** `test_a_snapshot_from_during_a_rebuild_stops_no_database`, `test_a_snapshot_with_a_withheld_assignment_starts_no_dropped_database` and `test_the_id_of_a_namesake_does_not_replace_an_unconfirmed_database`.
The second compares etcd's record, because a release starts the compute only if its agent has registered by then.
