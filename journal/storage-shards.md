# One owner of pages, and one disk budget

## The problem

`StoredVolume` and `SliceCopy` each checkpointed, published, fetched, repaired and scrubbed their pages, so fixes had landed in only one:

| | Whole volume | Slice |
| --- | --- | --- |
| An interrupted fetch | Resumed, also after a restart | Began again |
| A fetch on a nearly full disk | In steps, one reply at a time for the whole node | Its own loop |
| Repair | 16 ranges at once; partition by partition while space was low | One range at a time |

Branches, uploads and lazy restores would each have been written twice. Nine places read the free space, with five sets of constants.

## The shard

`PageShard` has the page service, the writer role and the last durable root. A whole volume is slice 0 of 1. Its owner supplies the log, a function that stores a root, and a `PageSource`.
`CopyChangedPages` and `PageRepair` are the whole volume's algorithms, which had the directed tests; the slices' versions are gone.

- **Rejected: a shard that runs its own loop.** A volume's checkpoint also writes the retained log and releases frames, and a slice's checks a recovery's promise. One loop needed a callback between every two steps. Three calls in the owner are shorter.
- **The progress of a fetch is stored with its root,** in one record. It used to be a second record after the publication.
- **A slice's progress counts as a fetched LSN.** "Every page below P is current as of L" is false once a forced recovery abandons the log before L, even if no fetched page is that new. `max_fetched_lsn` therefore covers it, and such a copy is rebuilt.

`SlicesTest.TheFetchOfASliceResumesAfterARestart` interrupts a fetch after two thirds of the pages, and allows half of them to be fetched afterwards.

## The disk budget

`storage_protocol/disk_thresholds.h` has every floor, each the smaller of a fraction and a fixed size. On 32 GiB of data, nodes with 24 of 252 GB free had taken no slices (10%), and slices had stopped at 8 GiB.
They now stop at 3 GiB, so such a node can use 20.8 GB. The planner balances slices by count, so an absolute threshold alone would have sent them to a node with 5 GiB beside empty ones: nodes under 10% qualify only if their zone needs them.

**Unarchived log.** A full disk [removed it](bugs/storage/refused-checkpoint-removes-held-log.md). The options:

| Option | Why not, or why |
| --- | --- |
| Never remove it | A bulk load during an outage of the archive fills every disk, and stops all commits. |
| A preallocated file, like `reserve` | 512 MiB on every node, also in a local cluster of a few MiB. It does not help once it is used up. |
| A floor for the checkpoints of whole volumes | Another program can take the space. Freeing pages needs the last bytes. |
| **A guarantee for the bytes already written** | Chosen. It takes no new space: a checkpoint whose log the disk refuses fails, so that log stays in the journal. |

The share goes to the smallest logs first, so one bulk load cannot cost 3,000 idle databases their archives. The first version guaranteed every log smaller than the first one that did not fit. That log then qualified as soon as
it had lost one file, and two existing tests found that it never shrank.

Writes do not reserve their bytes, as TigerBeetle's do. The file system is shared with the journal and with other programs, so a reservation could not replace the handling of `ENOSPC`. Slices and seedings check their floor before each write of a run or reply.
