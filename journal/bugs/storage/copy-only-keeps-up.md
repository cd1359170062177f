# A copy that could just take the limited rate never closed its gap

**Found by** the simulator: "catches up under load" failed in 5 of 4,000 seeds of `random_with_key_rotation` on 0.2.0.

**Cause.** Four of those seeds were [the unlinked journal](key-change-unlinks-live-journal.md), or ended like it: the node was down, not slow. In seed 503319 the copy's own checkpoints held it to about the
rate that the limit allowed the writer, so it stayed 120 KB behind for ever. The limit was fixed.

**Fix.** Every five node timeouts, the writer compares each lagging member's progress with the commit point's. If a member takes over half of that rate and gains less than a quarter of it, the nodes halve
the limit until no member lags. Nodes of earlier releases ignore the request.

**Rejected.** A limit that follows the member without a floor, which would let one slow disk throttle every commit.

**Not fixed.** A copy that cannot take half of the limit still does not gain while the load exceeds its rate. `CatchUpTest.ACopyOnASlowDiskGainsOnlyUnderALowerLimit` expects that failure.
A current copy must flush the log at the commit rate, so only slower commits or another node can help. The first would break the promise that commits go on beside two slow nodes. The controller does not do the second by itself yet.

**Further attempts.** The schedule of that test ran for 20 s with each candidate, set through the simulator's options, one seed each. The slow disk takes up to 40 ms for a write.

| Candidate | Commits, KiB/s | Time as `current` | Final lag, KiB |
| --- | --- | --- | --- |
| No change | 1,568 | 0% | 26,070 |
| Journal batches of four times the size | 1,568 | 0% | 23,407 |
| Batches, chunks of retained log and writes of runs of eight times the size | 1,568 | 0% | 8,041 |
| Page copies instead of log | 1,568 | 0% | 203 |
| A limit near the disk's rate, 256 KiB/s | 257 | 11% | 137 |
| A limit of half of that | 247 | 20% | 74 |

Larger writes only move the rate at which the copy falls behind. Page copies bound the lag of this load of four pages, but the copy still acknowledges no commit in time, and a large volume would be copied without a pause.
A limit that follows the slow disk takes five sixths of the throughput, and the copy lags again whenever the limit is lifted.

Moving such a copy after `--replace-after-seconds` was designed and not built. A change of members waits for its newcomer, and the controller replaces no other member meanwhile. So a spare node that is slow too
would postpone the replacement of a dead one for as long as the load lasts. It would also copy the volume during the very peak that caused the lag. `tusker node drain` makes that move at an operator's choice.

**Cost.** In that state a volume writes at most 20 MiB/s of log by default. Each append has one more byte.

**Test.** `CatchUpTest.ACopyThatOnlyKeepsUpWithTheLimitGainsOnceItIsHalved`. Its four seeds passed before up to a limit of 500 KiB/s, and now up to 800; at 1,000 both fail.
