# The simulator's catch-up limit had been lowered

**Found by** the audit of changed tests. After failing seeds, the log's rate limit during a catch-up went from 512 to 256 KiB/s for every seed, which made catching up easier.

**What failed at 512 KiB/s.** 13 of about 22,000 seeds. All of them drew fetches of 1 KiB from disks with a latency of up to 2 ms. One fetch at a time then moves 500 KiB/s at that
latency, which is below the limit. Those runs break the assumption in `docs/promises.md` that a node is faster than the limit, so the test was wrong for them, and only for them.

**Fix.** The limit is 512 KiB/s again, and half of that only for this one combination. 40,000 of 40,000 seeds passed.

**Not built.** A limit that follows the lagging copy would remove the assumption, but [one slow disk would then throttle an on-sale](storage-catch-up.md#what-the-simulator-found).

**Cost.** None. The product is unchanged.
