# Three tests failed in the first full run after the last fixes

**Found by** that run.

| Test | Cause | Change |
| --- | --- | --- |
| `test_a_revoked_token_is_refused_while_the_nodes_that_know_it_are_down` | It stopped two nodes of a new cluster before their first list of tokens. Such nodes [no longer count](../access/wiped-node-votes-after-etcd-restore.md). | It waits for the lists. |
| `test_status_follows_the_messages_that_a_lost_quorum_discards` | It expected an error for a `Close`, which [now succeeds](../protocol/discarded-query-amid-extended-messages.md). | That case expects success, and a new one discards a `Parse` instead. |
| `test_cleanup_statements_do_not_expire` | `SELECT pg_advisory_unlock(1)` got an error under a timeout of 1 ms, at a load average of over 100. By reading, its own execution took that long: only its time in a queue is exempt. | Its `SELECT` cases have 100 ms. In a block, that no longer fails on 0.2.0, so the same call outside a block was added, which does in both protocols. After an independent check, an ordinary query with 100 ms must also expire there. |
