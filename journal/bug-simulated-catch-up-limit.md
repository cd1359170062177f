# The simulator's catch-up limit had been lowered

**Found by** the audit of changed tests. After failing seeds, the log's rate limit during a catch-up went from 512 to 256 KiB/s for every seed, which made catching up easier.

**What failed at 512 KiB/s.** 13 of about 22,000 seeds. All of them drew fetches of 1 KiB from disks with a latency of up to 2 ms. Log moves one fetch at a time. In the last 5 s of eight
traced failures, four lagging copies fetched 114 to 199 KiB/s, far below the limit. The other four fetched nothing, and what they did instead was not traced. The nodes of those runs are slower than the limit,
which `docs/promises.md` assumes away for writes, and the default fetch is 512 KiB.

An independent review found this plausible and the test stricter than before, but not shown to be wrong: the exemption ignores the network's latency, so it may be wider than needed.

**Fix.** The limit is 512 KiB/s again, and half of that only for this one combination. 40,000 of 40,000 seeds passed.

**Not built.** A limit that follows the lagging copy would remove the assumption, but [one slow disk would then throttle an on-sale](storage-catch-up.md#what-the-simulator-found).

**Cost.** None. The product is unchanged.
