# DISCARD ALL after 08007 left a temporary table without an owner

**Found by** the independent check of clients' records, with pgbouncer in session mode. The table stayed until the compute's next start.

**Cause.** The session's first temporary table got 08007 in a lost quorum. `DISCARD` looked for its schema in a catalog that lacks commits which are not durable, dropped nothing, and forgot the name.

**Fix.** It gives that name to the reaper of ended sessions' schemas, which waits for the quorum. A `DISCARD TEMP` inside a block does not, since a rollback would return the schema to the session; that table still stays until the next start.

**Cost.** None.

**Test.** `test_discard_in_lost_quorum.py`.
