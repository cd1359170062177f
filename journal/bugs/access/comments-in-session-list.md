# `db sessions` showed a statement's comments to a `read` token

**Found by** the review of tokens. Frameworks put request data into comments.

**Cause.** The list hid constants, and copied whatever lay between two tokens.

**Fix.** It leaves out comments too, at the cost of one more pass over each listed text. `pg_stat_activity` still has them.

**Test.** `test_sessions_are_listed_without_comments`.
