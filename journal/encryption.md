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
- Scrubs are up to a day apart. The node starts them at once for the volumes and slices that have such files.

A temporary file's block can be written twice at one offset with different contents, after a full disk. So its nonce is a counter, not the offset.

## Tests

`simulate --scenario random_with_key_rotation` changes a node's key at every restart under the random faults, with and without slices. Seeds 1 to 400 passed.
The process test finds known values in the files before encryption, and none afterwards.

The cost to the on-sale has not been measured.
