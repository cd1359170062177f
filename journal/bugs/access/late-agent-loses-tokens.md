# An empty start of etcd with a late agent, and then a restore, revoked every token

**Found by** the independent test of the operator's tools.

**Cause.** The leader kept the digests of lost tokens only if the agent's marker was ahead of etcd. If it had published a version before that agent answered, the marker lay in a gap between terms instead.
The next marker then listed no token, and the restore took them all for revoked.

**Fix.** The first marker from any gap supplies the digests.

**Cost.** None.

**Test.** `test_a_restore_after_an_empty_start_revokes_only_revoked_tokens[late_agent]`.
