# Triggers and constraint checks ran at the wrong time

**Found by** the independent tests of SQL results and of transactions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Statement triggers fired once for each data-modifying CTE. | Each writer had its own queue. | A statement's writers share one. |
| An `AFTER` trigger could not supply a missing parent. | All checks ran before all triggers. | They share that queue, in PostgreSQL's order: by row, then by name. |
| A parent's `AFTER STATEMENT` trigger fired after its children's triggers. | Statement triggers had a list of their own. | Each modification queues them at its end, and cancels those that are still queued. |
| A deferred `MATCH FULL` key was refused at once. | Reading the key threw. | The partial key is queued, and the check looks for rows that still have it. |
| One waiting commit blocked and deadlocked all writers of deferrable keys. | It took one database-wide lock, and then checked foreign keys. | Foreign keys come first. Then each constraint has its own lock, in OID order. |

**Cost.** A commit with deferrable keys reads its queue twice; not measured.

**Tests.** `trigger_order.sql`, `nested_statements.sql` and `rolled_back_state.sql` in `tests/differential/scripts`, and
`a_waiting_commit_blocks_no_writer_of_a_deferrable_key`.
