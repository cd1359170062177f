# The simulator's catch-up limit had been lowered

**Found by** the audit of changed tests. After failing seeds, the log's rate limit during a catch-up went from 512 to 256 KiB/s for every seed, which made catching up easier.

**What failed at 512 KiB/s.** 13 of about 22,000 seeds. All of them drew fetches of 1 KiB from disks with a latency of up to 2 ms. Log moves one fetch at a time. In the last 5 s of eight
traced failures, four lagging copies fetched 114 to 199 KiB/s, far below the limit. The other four fetched nothing, and what they did instead was not traced. The nodes of those runs are slower than the limit,
which `docs/promises.md` assumes away for writes, and the default fetch is 512 KiB.

An independent review found this plausible and the test stricter than before, but not shown to be wrong: the exemption ignores the network's latency, so it may be wider than needed.

**First fix.** The limit went back to 512 KiB/s, and half of that only for this one combination.

**Cause.** The exemption hid a fault of the product. A copy fetched one frame for each round trip, however far behind it was, so its rate was bounded by the latency and not by its disk. With the
default 512 KiB, a round trip of 13 ms has the same effect.

**Fix.** A fetch doubles, up to eight frames, while the writer commits more than a quarter of its size during it. A peer reads consecutive chunks of its retained log at once. The exemption is gone.

**Cost.** A copy that follows a fast writer holds up to 4 MiB of fetched log instead of 512 KiB.

**Test.** The random schedules. With that combination forced for every seed, 15 of 2,500 failed before and none after.
