# A pooler gave a client the previous one's role, or another time zone

Found by the independent test of clients, with pgbouncer.

- **Symptom.** After a crash, the next client had the previous one's `SET ROLE` and tenant. In transaction mode, a client stored local times in the wrong zone.
- **Cause.** An unanswered `DISCARD ALL` got 08007, which pgbouncer ignores. A setting that a crash or a discarded reply reverted was not reported, and pgbouncer tracks settings by those reports.
- **Fix.** The successor runs an unanswered reset, and an unanswered `SET`, since Django keeps a connection whose first `SET ROLE` has failed. A reset needs no read lease and has no timeout. If the server fails one anyway, or discards its reply, the session ends. The image lists the settings whose last report
  differs from the copy, and the undo log keeps what the client was told before the discarded replies.
- **Missed first,** and found by the independent test of this fix: Django sets its time zone with `set_config` before its role, a reset string's own `SELECT` made it count as ordinary work, a lone `SET` was undone with a
  pipelined query's reply, and a request that only prepared a `SET` ended its session.
- **Rejected.** Ending the session for a `RESET` anywhere in a failed request: `SET ...; SELECT ...; RESET ...` would close its connection at each timeout.
- **Cost.** A reply in a transaction that has changed a setting compares the reported ones.
- **Tests.** `tests/integration/tools/test_pgbouncer.py`, `test_unanswered_reset_takes_effect`, `test_reverted_settings_are_reported`, `test_reset_takes_effect_although_other_replies_are_discarded`, and the mutation `omit_reverted_settings`.
