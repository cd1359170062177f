# Copy-on-write clones

A full clone reads and writes every page six times. Run files never change, so a clone can use its source's instead.
The options below were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who counts a file's references | The file system, through hard links. Each volume and slice keeps its own names, so orphan removal, purging and repair stay as they are, and no stored format changes. It costs one call for each file, and removal may truncate only a file without links. | Counts in memory, rebuilt from the roots at each start. One unreadable root would stop every deletion on the node, and one missed reference loses data. |
| The source's redo in memory | The source checkpoints without pacing, and the clone shares that run too. | A file of pending redo for the clone: a new stored format, and up to the redo memory of unshared bytes on each node. |
| Keeping the files while they are linked | Nothing. If a name is gone, the node continues with the newer root. | A pin, which every path that removes files would have to respect. |
| The first archive image | It is written while the clone serves. | Waiting for it takes as long as a full clone. |

## Continuing under a new leader

The storage nodes do the work, so a new leader needs only the origin and the end LSN, which the database's record now has. The end LSN is stored
before any node gets it: two leaders that chose different ones would produce copies that differ. A resumed request never starts a seeding, because
its record may come from a backup of etcd, and the volume may have had a writer since.
