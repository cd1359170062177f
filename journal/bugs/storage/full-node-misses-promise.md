# A full node that a new writer could not inspect never freed its dropped pages

**Found by** `NodeLimitsTest.ADropFreesANodeThatHasNoRoomForThePromiseToANewWriter`, once other changes had moved its schedule. 6 of 32 seeds failed.

**Cause.** A checkpoint's record waited for the full disk, so the node answered no inspection, and the new writer never fenced it. The node lends its reserve only once a peer's copy is smaller,
and the peers refused to name their size to a lower epoch.

**Fix.** While a record waits, the node asks for the sizes as a reader. It still fetches pages only once it is attached.
