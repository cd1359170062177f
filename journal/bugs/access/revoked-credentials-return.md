# A revoked token or a replaced password came back

**Found by** the independent tests of the fleet and of interfaces.

**Symptoms.** After a restore of etcd, a revoked `admin` token replaced an owner's password, and a password that had been replaced while the storage nodes were down worked again.
Without a restore, a delayed first attempt of a token's creation was applied after its revocation.

**Causes.** Only etcd knew of a revocation. The copy of a record to its storage nodes was not awaited. A creation is guarded by the absence of its key, which a deletion brings back.

**Fix.**

- The leader raises a version in etcd after each revocation, and gives the agents that version with the list of valid tokens. A new leader asks them before it accepts a scoped token. A version that its etcd has never had shows a
  rollback, and it revokes the tokens that the list lacks. etcd remembers the versions that each change of leader skipped, so a late agent is recognized too.
- `db password` needs its record on three storage nodes.
- A revocation leaves a record without a hash for one to two hours, so the key is never absent while an attempt may be under way.

**Rejected.** etcd's cluster id: a restore with the same members has the same one. Its revision: the first election after a restore already raises it. A list of revoked tokens grows without a bound.

The agents alone were [not enough](revoked-token-with-agents-down.md).

An independent test found that an empty start of etcd, followed by a restore, revoked every token: the markers in between listed none. They now also list the tokens that etcd has lost without a revocation.

**Cost.** A revocation needs one agent, and a password change three storage nodes. Each agent writes one small file after a change of the usage, at most once a second.

**Tests.** `tests/integration/control_plane/test_etcd_rollback.py`, and `test_a_revoked_token_keeps_its_key`.
