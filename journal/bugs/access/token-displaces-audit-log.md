# Any token could empty the audit log

**Found by** a review of the manual. With 20,000 requests, a `resize` token removed every other token's entries.

**Cause.** The log kept the newest entries, whoever had made them.

**Fix.** A new entry displaces the oldest one of the token that has the most. A bound by age was dropped, because a token could then fill etcd.

**Cost.** Once the log is full, a leader reads it at its first change, and keeps its keys in memory.

**Test.** `test_a_token_cannot_displace_the_audit_entries_of_others`.
