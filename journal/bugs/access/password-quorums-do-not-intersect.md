# A restore of etcd brought back a replaced password, through nodes that had missed the change

**Found by** the independent test of the operator's tools. The second case was found by reading, while fixing the first.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `db password` reached three storage nodes, and after a restore the leader reached the other three. The previous password returned for good. | Three nodes stored a password, and three confirmed a record. | It needs four. |
| One node answered with a record that was newer than the snapshot's, but older than that of the other five. It was published, so a database that had been dropped and undropped stopped serving. The same attempt with a replaced password failed: the password stayed refused. | Any newer record of a known database was adopted, and an adoption publishes. | With fewer than three used copies and a silent member, the record is stored but not published. |

**A mistake on the way,** found by the independent test of this fix. At first such a record was ignored. A restore in place then inherited the snapshot's password, although two nodes had the new one.
And the snapshot's name stayed taken, so the adoption of that name's next holder renamed and published the stale record, which locked out the database's clients.
That could already happen with all six nodes silent. Letting the record wait for such a name left it without a failover if the holder was lost for good. So the holder is now renamed in etcd only, and gets its new generation if its audit finds no newer record.
The next test found that two swapped names then waited for each other, because unconfirmed records were handled apart from the others. Both kinds now pass through one resolution of names.

**Cost.** `db password` is refused with three nodes down, when no commit is possible either.

**Tests.** `test_a_password_is_not_replaced_without_the_storage_nodes[3]`, `test_one_lagging_copy_does_not_undo_an_undrop`, `test_a_reused_name_does_not_publish_the_record_of_its_previous_holder`, `test_a_restore_in_place_keeps_the_password_that_two_surviving_nodes_have`, `test_swapped_names_are_restored_although_one_database_has_lost_four_nodes`, `test_a_silent_database_that_really_shares_its_name_serves_under_its_id`.
