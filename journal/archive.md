# Clones, the archive and restores

An operator could neither undo a mistaken `DELETE` nor copy a tenant. The only backup was `pg_dump`.

## One way to build a volume

The formats had left room for pinning a checkpoint. We did not use it: a pin stops the reuse of slots on the source, so a slow copy
grows the page file of the database that must not be disturbed. Pages of different ages plus the log over their span need nothing
from the source, and catching up already relied on that. A clone and a restore differ only in where those come from.

The first idea was to build into an ordinary empty copy, as catching up does. It was rejected on paper. A member that the controller
has given up on keeps fetching pages of the source that are newer than the clone's end. Their checksums are valid, since the lineage is
shared, and once the clone's writer attached, that copy would skip the clone's own redo for them. So a seeding is invisible until it
is whole, and a writer cancels it.

The storage nodes' commit points are not a safe start: they hear of a commit after its client does. The controller takes the highest
log end of sufficient copies, and waits for that to commit.

The log was first applied at the rate of a checkpoint, 32 MiB/s, because it uses a checkpoint's code. Restoring the 458 MiB of log of
`pgbench -i -s 20` took 18 s. It now has the rate of a repair, as the pages do, and took 6.8 s twice. Both figures are from a
busy machine with the files in memory, the first with the source under load.

## Times

| Option | Verdict |
| --- | --- |
| The archiver notes the time and the commit point at intervals | Needs no knowledge of redo, but a restore to just before a `DELETE` could include it. |
| A new kind of log entry | Changes the log's format, which release 0.1.0 could not take during an upgrade. |
| Recognize the commit's own redo, which has the time | Chosen. It costs the writer nothing. |

Commits read the clock before they append, so times are not sorted. Ending before the first later commit is still right: whatever
precedes an acknowledged commit in the log read the clock before that acknowledgement.

An idle database writes nothing, so the archive alone cannot tell "no commits since" from "the last objects are lost". A time after the
last archived commit therefore needs the volume's word, and otherwise the operator must ask for `latest`.

## What the archive may cost

The archiver first did not pin the retained log ([now it does, while the disk has room](s3-archive.md#holding-the-log)). A pin would turn an outage of the archive into full disks, and those stop commits. A long
outage leaves a gap instead. So did a bulk load of 454 MiB in 3 s with `--retained-log-mib=200`, also after the archiver stopped waiting
for its next poll while it has a backlog. With the default, the same load left none.

LZ4 was chosen without a comparison, because it runs on the storage nodes during an on-sale. Zstandard would store less.

The archive is off until `--archive-dir` is given. No path is right for several machines, and a local cluster would put a week of log
on the disk that its six copies already share.
