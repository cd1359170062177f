# After etcd restarted empty, `db create` took a live database's name

**Found by** the independent test of the fleet, with one agent paused. It also saw a restore of etcd drop a prewarm file without a report.

**Causes.** A storage node that an operator registered was listed only in the next periodic inventory. A record's copy on the storage nodes has room for 4 KiB, and left the statements out unmarked.

**Fix.** `node add` returns after an inventory of that node, and a creation needs registered nodes. The copy marks the schedules that lose their statements: the adoption takes those from etcd's older record where it can, and `db schedules` reports the others.

**What remains.** A database whose agent and six storage nodes are all unknown to the empty etcd cannot be seen.

**Cost.** One inventory for each added node.

**Tests.** `test_a_new_database_cannot_take_the_name_of_one_that_etcd_has_lost`, `test_prewarm_statements_are_kept_or_reported_as_lost`.
