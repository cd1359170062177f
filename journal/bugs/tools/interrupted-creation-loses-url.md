# A creation that was killed before the first reply saved no URL

**Found by** a review of the failure paths of the commands.

**Symptom.** `db create`, `db clone` or `db restore` was killed after it had sent its request. The database appeared, and `db url` had no URL for it.

**Cause.** Only the reply has the password. The idempotency key that would get the reply again was only in the command's memory.

**Fix.** The command writes the request and its key to `NAME.pending` before it sends them, and removes the file once the URL is saved or the request is refused. `db url`, `drop`,
`rename` and another creation repeat a request that they find there, but only while a database has the name, so that it cannot create one. After the receipt has expired, in one
to two hours, `db password` is still needed.

**Attempt that failed.** Repeating a plain creation that was still unfinished made the database, which `test_interrupted_creation_is_purged_and_frees_its_name` showed.

The independent test of this fix then found that a repeated command overwrote the first one's key, so the file keeps every unanswered request. It also found that a storage node which had just been
paused made a creation outlast the command's 30 s. Each attempt now has the short timeout once the node counts as down.

**Rejected.** Deferring SIGINT until the reply does not cover SIGKILL or a lost reply. Letting the command choose the password would change the API.

**Cost.** One more file write in each creation. Not measured.

**Test.** `tests/integration/control_plane/test_interrupted_creation.py`.
