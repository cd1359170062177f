# A slice copy that was stuck limited its database's log for ever

**Found by** a review of [the slices' flow control](slices-lack-flow-control.md), and confirmed in the simulator with a full disk.

**Cause.** A copy counted as lagging for its distance alone, although a lower rate cannot help one that applies nothing.

**Fix.** A node's lagging copies count only until they have made no progress for 30 s, as its fetches already did.

**Cost.** None.

**Test.** `SlicesTest.ACopyThatMakesNoProgressDoesNotLimitTheLog`.
