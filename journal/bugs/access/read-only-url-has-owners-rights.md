# The read-only URL had the owner's rights, and a terminated session could resume

| Symptom | Cause | Fix |
| --- | --- | --- |
| The read-only URL bypassed row-level security, took exclusive locks and ended other sessions. | Its sessions were the owner's, with read-only transactions. | They run as a role that is not stored, so existing databases need no migration. Locks and signals are refused by the session's role, since a grant to `PUBLIC` or a `SECURITY DEFINER` routine would otherwise allow them. |
| After a crash, `pg_terminate_backend` returned false for a session that its gateway had yet to resume, and the session continued. | A compute learns of a session only when it resumes. | For two minutes after a restart, the owner's termination of an unknown pid writes a permanent mark, which refuses a session with that pid that started earlier. |
| With that role, a prepared write held `ROW EXCLUSIVE`, and a `SECURITY DEFINER` routine could hold the lock of `ANALYZE`. | Only `LOCK` was refused, and a statement locks before its privileges are checked. | Its statements lock in `ACCESS SHARE` mode, since no write of theirs can run. `ANALYZE` is refused. |
| With that role, it read `public.seat` where the owner reads `tusker.seat`. | `"$user"` in the default `search_path` had become the new role. | It means the owner. |

The gateway still opens the session in the owner's name, and adds a `_pq_.` parameter, which clients cannot send through it. A compute of 0.2.1 ignores that, so no protocol version is involved, and the session still ends with the owner's password.

A stored list of sessions would also complete `pg_stat_activity`, and make the result exact for a pid that never existed. It was rejected: each login would write to the log and wait for a flush, also in an idle database or a lost quorum.

**Tests.** `test_read_only_login.py` and `test_termination_before_resumption.py`.
