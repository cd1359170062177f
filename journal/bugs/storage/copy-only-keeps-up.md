# A copy that could just take the limited rate never closed its gap

**Found by** the simulator: "catches up under load" failed in 5 of 4,000 seeds of `random_with_key_rotation` on 0.2.0.

**Cause.** Four of those seeds were [the unlinked journal](key-change-unlinks-live-journal.md), or ended like it: the node was down, not slow. In seed 503319 the copy's own checkpoints held it to about the
rate that the limit allowed the writer, so it stayed 120 KB behind for ever. The limit was fixed.

**Fix.** Every five node timeouts, the writer compares each lagging member's progress with the commit point's. If a member takes over half of that rate and gains less than a quarter of it, the nodes halve
the limit until no member lags. Nodes of earlier releases ignore the request.

**Rejected.** A limit that follows the member without a floor, which would let one slow disk throttle every commit.

**Not fixed.** A copy that cannot take half of the limit still does not gain while the load exceeds its rate. `CatchUpTest.ACopyOnASlowDiskGainsOnlyUnderALowerLimit` expects that failure.
A current copy must flush the log at the commit rate, so only slower commits or another node can help. The first would break the promise that commits go on beside two slow nodes. The controller does not do the second by itself yet.

**Cost.** In that state a volume writes at most 20 MiB/s of log by default. Each append has one more byte.

**Test.** `CatchUpTest.ACopyThatOnlyKeepsUpWithTheLimitGainsOnceItIsHalved`. Its four seeds passed before up to a limit of 500 KiB/s, and now up to 800; at 1,000 both fail.
