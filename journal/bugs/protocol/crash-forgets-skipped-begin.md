# Half of a pipelined transaction committed after a crash

Found by the independent test of clients, and by the independent history check.

- **Symptom.** A request's `BEGIN` and first write were skipped, the session was idle afterwards, and the second write autocommitted.
- **Cause.** The 40001 of a lost block's `COMMIT` counted as the client's own error. And between a request's error and its Sync, the skipped `BEGIN` was known only to the compute, while the gateway dropped the skipped
  messages.
- **Fix.** That 40001 is a failure of the server. The image says who failed the request and whether it has skipped a `BEGIN`, and the gateway keeps up to 16 KiB of the skipped messages for the successor to follow again.
  If they are missing, as on a gateway of 0.2.0, the session ends.
- **Rejected.** The image alone: skipped messages have no reply that could update it. Always ending the session: a `COPY` that meets two crashes would close.
- **Cost.** 32 bytes for each client of a gateway, and two new fields in the link's structs, which 0.2.0 skips.
- **Tests.** `test_skipped_begin_leaves_a_failed_block_through_crashes`, and the mutation `forget_skipped_begin`.
