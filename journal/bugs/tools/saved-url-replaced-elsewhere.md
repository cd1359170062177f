# `db url` printed a password that another machine had replaced

**Found by** the review of [an earlier fix](saved-url-overwritten-or-unavailable.md). It was a known issue.

**Symptom.** After `db password` on two machines, both exited with 0, and one kept printing a URL that no longer logs in.

**Cause.** Only the lock of the local directory ordered the changes, and nothing compared a saved URL with the cluster.

**Fix.** A database's status has a fingerprint of its verifier. `db url`, `db dump` and the end of `db password` compare the saved password with it, and fail if it differs. A record that may be an etcd snapshot's has none.
A version number beside the URL would not cover the URLs that earlier releases saved, or a database that was dropped and created again.

**Not changed.** The password of a creation whose command was killed can be fetched only while the receipt exists. Keeping its salt in the record would make the idempotency key a second password for good.
Nobody has ever had that password, so `db password` loses nothing.

**Cost.** One more request in each of those commands, or 2 s for each controller that hangs, after which the URL is printed with a warning.

**Test.** `test_a_url_whose_password_another_machine_has_replaced_is_not_printed`.
