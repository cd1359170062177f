# An import from a cascading standby lacked the newest commits

**Found by** the independent test of the fix for lagging standbys.

**Symptom.** The import exited with 0 when the standby's sender was itself a standby that had lost the primary.

**Cause.** The import waited for a message from the sender, and took the sender's end of log for the primary's. Nothing on a standby tells the two apart.

**Fix.** The import reads the end of the log on the primary, and waits until the standby has replayed it. Both must have one system identifier and timeline. It finds the primary by asking each sender in turn,
without the URL's password, since the user has not named those hosts. If that fails, it asks for `--primary URL`.

**Rejected.** `pg_last_xact_replay_timestamp()` after the import's start proves nothing on an idle primary, and the source of an import must be idle.

**Cost.** A standby whose primary needs a password now needs `--primary` or an entry in `~/.pgpass`. The wait of up to 30 s for a keepalive is gone.

**Test.** `test_a_cascading_standby_is_compared_with_the_primary`.
