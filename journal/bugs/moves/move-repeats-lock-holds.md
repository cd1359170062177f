# A move wrote one entry for each hold of an advisory lock

**Found by** the independent test of the core.

**How it showed.** A session that had taken one lock 4 million times was closed in a move. With 15 million, the old compute reached nine times its cap.

**Cause.** The session's image repeated the lock, although the lock table keeps only a count.

**Fix.** The image has the count. An entry of an older compute has none, and counts once.

**Cost.** One more field. A compute of the previous release still writes its long images.

**Test.** `test_a_lock_with_many_holds_moves_as_one_entry`.
