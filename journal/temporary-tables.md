# Temporary tables

| Design | Outcome |
| --- | --- |
| A private catalog, and rows in the compute's spill files | Rejected. It needs a second storage engine with indexes and rollback, and a move would lose the rows or have to copy them. |
| Ordinary tables in a schema of the session | Chosen. Every feature works on them, the buffer pool bounds their memory, and they survive a move. |

The idle session grows by no field: the schema's name is a hidden setting, so it also rolls back and moves with the others.

The costs are that rows are logged and count toward the storage quota, and that each creation or drop is a new catalog version, after
which every session plans again. A transaction that drops all that it creates, as with `ON COMMIT DROP` or Sequelize's temporary
functions, publishes no version.

After a move, a compute drops the temporary schemas that no session has adopted within 30 s. Any other start drops them as soon as it has loaded the saved sessions.
At first every start waited, so for 30 s a clone refused to drop a table on whose sequence a temporary table of the source depended. A restore and a crash had the
same fault, which is why the test is for a move and not for a clone's first start.
