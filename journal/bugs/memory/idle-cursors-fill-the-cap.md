# Idle cursors filled the cap, and no request got a reply

Found by the independent test of the core.

**Symptom.** At 1 unit, five sessions leaked 4,300 cursors `WITH HOLD`. Then `CLOSE ALL`, `SELECT 1` and `pg_terminate_backend` got no reply.

**Cause.** A cursor keeps 11 to 27 KB, which it reserves as a small statement, from the headroom that all small statements need. Prepared statements are refused before they reach that, but cursors were not.

**Fix.** `DECLARE` passes the same check, which for it also counts idle cursors' operators and rows. The first eight cursors of a block without `WITH HOLD` are exempt, so that thousands of short transactions wait for each other instead of failing.
The independent test of this fix showed that named portals, which asyncpg opens as cursors, did the same. Bind now has that check too.

**Broken first,** and found by CI. The check refused one of 280 held cursors of 96 KB, which had fitted only by taking that headroom. A held cursor now spills its rows as soon as they are complete, if the operators hold over an eighth of the cap.

**Test.** `test_idle_cursors.py`.
