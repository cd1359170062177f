# After its URL named another cluster, an application gateway lost the earlier sessions in a move

**Cause.** It asked the current URL's cluster to resume them, which does not know their database.

**Fix.** It keeps the last URL that has led to each database, and asks that one first. If that fails, it tries the current URL, because the same cluster may have new addresses.
Only the first URL's refusal ends a session, so an outage of the earlier cluster's gateways does not.

**Test.** `test_sessions_follow_a_move_after_the_url_has_changed_to_another_cluster`.
