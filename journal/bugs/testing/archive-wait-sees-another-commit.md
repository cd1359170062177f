# A test's wait for the archive could end at another commit

**Found by** a run of all tests on an overloaded machine, once. `test_latest_knows_of_a_recovery_while_the_storage_nodes_are_down` restored `[1]` and not `[1, 3]`. It did not repeat in 12 runs, and its logs were not kept.

**Cause, by reading.** `insert_and_archive` waited for any archived commit after a time that it took before its login. A compute that starts meanwhile commits too. The test then stopped all storage nodes,
after which `--at latest` restores the archive's end, with a warning.

**Fix.** The wait uses the time within the `INSERT`. No assertion has changed.

**Another failure of that run is unexplained.** In `test_long_statements_behind_a_migration_do_not_delay_others`, a read at one unit passed its timeout of 2 s, at a load average of 120 on 32 cores. It did not repeat in 12 runs, and the test is unchanged.
