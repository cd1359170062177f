# DISCARD ALL after 08007 left a temporary table without an owner

**Found by** the independent check of clients' records, with pgbouncer in session mode. The table stayed until the compute's next start.

**Cause.** The session's first temporary table got 08007 in a lost quorum. `DISCARD` looked for its schema in a catalog that lacks commits which are not durable, dropped nothing, and forgot the name.

**Fix.** `DISCARD ALL` gives that name to the reaper of ended sessions' schemas, which waits for the quorum. After `DISCARD TEMP` the table still stays until the next start.

**A mistake on the way,** found by the independent test of this fix. At first a `DISCARD TEMP` outside a block did so too. But a later error in its pipeline rolls it back, and the reaper then dropped tables that the session used.
Their names went on to mean permanent tables.

**Cost.** None.

**Test.** `test_discard_in_lost_quorum.py`.
