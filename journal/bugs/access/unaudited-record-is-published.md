# A restored etcd brought back a password while the controller reached no storage node

**Found by** the independent test of the operator's tools. The replaced password committed, the current one was refused, a database that had been restored in place took no login, and a dropped one served again.
A schedule or a drop succeeded and was later undone, and `db drop NAME --purge` could delete the database that had that name in the snapshot.

**Cause.** The leader sent agents and gateways the snapshot's records before the storage nodes had confirmed them. It held one back only if an agent served a higher generation, which a new password does not raise, and a dropped database does not have.

**Fix.** An agent gets no unaudited record, except that of a repair, and keeps what it has. A gateway takes such a route only if it has no newer one, and no other database of that name. Commands that would publish the record get 503.
The record is sent once it is audited. A drop, an undrop, a recovery and a restore in place need less: three copies without a newer record, or an answer from every storage node.
A purge or a restore in place by `NAME.ID` needs nothing, so a database whose nodes are lost can still be removed or replaced. An agent that takes a host's name registers at once, and such a database gets its new generation later.

Withholding the routes too was dropped: a gateway with an empty disk would then deny that the database exists, for as long as its storage nodes are down.

**Mistakes on the way,** found by the independent test of this fix. At first any three members counted, also drained ones without a copy, and a purge outranked every other record. A purge by name then deleted the wrong database in every run,
and a purge by id made the snapshot's password permanent. The undrop, the restore in place and the takeover had no check.
The next test found those checks too strict: a database that had lost four nodes could not be restored in place, and kept a new agent from serving its other databases. CI found that an interrupted clone on three nodes could no longer be purged by name, so an unfinished creation keeps its earlier rule.

**Cost.** A resize or a schedule waits for a new leader to reach enough of the database's storage nodes, as a move already did. A gateway of 0.2.0 still takes the old route, but the compute refuses its logins.

**Tests.** `test_former_members_do_not_confirm_a_record_of_a_snapshot`, `test_a_snapshot_undoes_nothing_while_the_controller_reaches_no_storage_node`.
