# A rebuild of thousands of volumes aborted the new node

**Cause.** A fiber's stack takes two of a process's 65,530 mappings. A page copy started 16 fibers, each with another on a background thread, and each search for a source started 10. Nothing limited the volumes that did so at once.

**Fix.**

| Work of a storage node | Bound |
| --- | --- |
| Rebuilds, spooling, checkpoints, hole punching, repairs, scrubs, fetching a commit point or freed pages | 256 volumes for each kind. The others wait in a `TaskQueue`, without a fiber. |
| Closing a gap in an intact copy | 1,024 volumes. One that finds no source queues again. |
| The further fibers of page copies, repairs and clones | 256 in all. A task never waits for them, and takes them as they become free. |
| Clones and restores | 256 volumes, each with up to 38 fibers. A further one is refused: nodes that queued them in different orders would wait for each other. |
| Storing fetched pages | 32 at once |
| Searching for a source | Callbacks, and no fiber that waits |

**Rejected.** A semaphore around the page copy: its waiters are fibers too. One queue for all kinds: a catch-up waits for a checkpoint, and a scrub for a repair, so a full queue would deadlock.
One queue for gaps and rebuilds: a commit can need a gap to be closed, and rebuilds hold their slots for minutes.

**The other programs** multiply nothing by the number of databases. A controller works on at most 512 at once in each activity. An agent has two fibers for each compute and a third during its handover, and its descriptors allow
fewer than 10,000 computes. A gateway has at most one for each waiting client, and 64 for cancel requests. Those outlive their connections by up to 2 s, so further ones use callbacks. A request in progress has a fiber in every server.

**Test.** `NodeLimitsTest.ManyVolumesCatchUpOnABoundedNumberOfFibers` checks the count itself, because the crash needed a race. With 24 volumes and a limit of 2, the node stays within 40 fibers. Without the limit it had 366.
