# Encryption at rest

The problem: a lost disk or a leaked bucket shows every row. Format 3 reserved a key id in each header, and nothing used it.
[The manual](../docs/encryption.md) has the result. The alternatives below were rejected by reasoning, not built.

| Question | Options | Choice |
| --- | --- | --- |
| Where | In the compute; in the storage nodes; dm-crypt | The nodes. They apply redo and compress pages, so they need the plaintext. dm-crypt does not cover the archive. |
| The journal's subkey | One for each boot, with a counter; one for each batch | Each batch. Batch numbers repeat after a rollback, and a counter in memory repeats when a virtual machine resumes from a snapshot. It costs a `getentropy` and two HMACs for each write, and lets batches, log chunks and archive objects share one envelope. |
| Checksum and tag | The tag alone; a checksum of the ciphertext too | Both, except in run files, whose keys are checked at the start. With the tag alone, a wrong key looks like a torn journal, and six nodes with the same wrong file would all discard acknowledged log. |
| The archive's catalog and manifests | Encrypted; visible | Visible, like etcd. The controller treats an unreadable name history as one without a retention, so a controller without the key would have decided expiry on wrong data. |
| Temporary files | A flag that reaches each compute; always | Always. Compute hosts then need no key and no setting. |

## What keeps an old key alive

Rewriting run files at the next scrub is not enough to retire a key:

- An idle volume's record can stay in one journal segment for ever. A start that finds another key now copies every volume forward.
- A recycled segment keeps old batches, unencrypted ones included, behind its new ones. Such a segment is removed instead.
- An incremental image refers to the page objects of its predecessors, without a time limit. The manifest now has the key id, and a change makes the next image a full one.
- An idle database never gets a next image, and most databases are idle. The first version missed that: after the retention period and the removal of the old key, none of them
  could have been restored. An archiver with a key now reads the newest manifest, and writes a full image at once if its key differs. One without a key does not, or a
  misconfigured node would copy every idle database in plaintext.
- A recycled file of retained log also keeps old chunks behind the new ones, and its new name took it out of the gauge. That too was missed at first. It is no longer recycled.
- Scrubs are up to a day apart. The node starts them at once for the volumes and slices that have such files.

A temporary file's block can be written twice at one offset with different contents, after a full disk. So its nonce is a counter, not the offset.

## Tests

`simulate --scenario random_with_key_rotation` changes a node's key at every restart under the random faults, with and without slices. Seeds 1 to 400 passed.
The process test finds known values in the files before encryption, and none afterwards.

Fixed vectors from Python's `cryptography` pin the key id, the envelope and archive format 2.

The feature was held back once, because three simulator tests without a key failed with it. It had only changed their schedules. Without it they failed on other seeds:

| Test | Failing seeds before the feature | Cause | After its repair |
| --- | --- | --- | --- |
| `stall_slice_checkpoints` with its mutation | 13 of 40 | The disk was 120 KiB short of the slices' threshold, and its use varies by 400 KiB. | 100 of 100 |
| `AComparisonDoesNotExcuseACopyThatIsBeingRebuilt` | 31 of 200 | An idle writer kept a half-open connection. Real sockets have a keepalive, and simulated ones do not. | 300 of 300 |
| `ABulkLoadIsSlowedOnlyIfItOutrunsTheArchive` | 3 of 120 | Random latencies put a member a send window behind, which also throttles the log. | 200 of 200 |

Listing the retained log once instead of twice made two of them pass by chance, and was reverted. A node without a key now skips the check of those files.
Its schedule can still differ, probably because `sizeof(RunFile)` counts toward the page cache.

One schedule of the random faults failed with "node C catches up under load", as 1 of 3,000 further seeds did before the feature. The copy took about 520 KiB/s, at a
limit of 512: with 8 KiB files of retained log, each checkpoint stopped its fetches for longer than they had run. That is the open case of [the fixed limit](storage-catch-up.md).

## Cost

CPU seconds of the six storage nodes together, from `/proc`, on fresh local clusters with an archive, alternately without and with a key. The 32-core AMD EPYC machine was shared:
its load average rose from 13 to 150, and 0 to 2 s of CPU were stolen in each step (28 s in the second bulk load without a key).

| Load | User time without a key | With a key | User and system time without a key | With a key |
| --- | --- | --- | --- | --- |
| `bench onsale --variant peak-only --units 8 --rate 5000 --sessions 500 --peak-seconds 20`, with its load of 118 MiB | 11.9, 10.5, 10.1 | 14.6, 14.5, 10.6 | 29.0, 24.6, 25.9 | 31.3, 28.7, 21.7 |
| An `INSERT` of 1.5 million rows of 108 bytes, and the next 5 s | 5.4, 5.7, 5.3 | 6.9, 7.8, 7.0 | 11.9, 10.4, 9.9 | 12.5, 14.6, 11.7 |
| `db verify` of that table | 5.5, 3.1, 4.1 | 6.6, 6.6, 6.2 | 7.7, 5.0, 6.2 | 8.8, 8.6, 8.8 |

By the medians, a key adds 11% to the nodes' CPU time in the on-sale, which is within the spread, 20% in the bulk load and 41% in the verification.
The worst p99 followed the machine's load and says nothing: 7, 80 and 147 ms without a key, and 9, 19 and 58 ms with one.

The cipher takes 0.23 µs for 100 bytes, 1.1 µs for 4 KiB and 15 µs for 64 KiB (4.4 GB/s), in one run. Temporary files pay that once to write and once to read, also without a key.
A compute's first temporary file initializes OpenSSL's providers, which took 3.5 ms and 270 KiB of private memory in a test program.
