# The hot page list stayed nearly empty

**Found by** `test_hot_pages_are_reloaded_after_a_crash`, which failed now and then on a busy machine.

**Cause.** A page enters the list at its second use, but misses triggered the save. A save during the first pass over a hot set used those misses up, and no later one followed. Load made
the first pass long enough to be hit.

**Fix.** Pages that become hot trigger the save, which may happen every second for 30 s after a growth.

**Attempts that failed.** The first suspect, the threshold of an eighth of the pool, is unchanged.

**Cost.** One atomic increment when a page becomes hot.

**Test.** `PrewarmerTest.SavesPagesThatBecomeHotLongAfterTheirMiss`.
