# Catching up under load

## Problem

With 13 MiB of memory and a repair rate of 5 MiB/s, a node that had been stopped for 30 s under 1,000 random updates a second
never caught up. Its peers served log only from memory, so it had to copy pages. By the end of a round, the log from the
round's start had left their memory too, and the next round began. Meanwhile the copy counted as a spare.

## Options for keeping the log

| Option | Verdict |
| --- | --- |
| Keep journal segments longer | It writes nothing more. But a volume's frames are scattered among those of all others, a quiet volume's batch is mostly padding, and a bulk load would displace everyone's log. Not built. |
| Keep log only while the writer says that a copy lacks it | Free in the normal state. But it does not help a disk that is rolled back, and an archive needs all of it. Not built. |
| Files for each volume, written by each checkpoint (chosen) | It costs one more sequential write of the log: three instead of two for a bulk load. |

The default bound is 1 GiB or two minutes, and not the five minutes of an outage at the peak. Those are 2.5 GB of log, and replaying
writes each byte about six times; the pages that changed are a fraction of that. So a page copy has to converge in any case.

## Making a page copy converge

- **Append the stream to the journal during the copy, and acknowledge it.** Then a commit could rest on a node that lacks
  earlier commits, which changes the quorum argument. Rejected.
- **Have the peers pin their log.** It costs the space on five disks, and needs peers of the new release.
- **Spool the committed stream to the copy's own retained log, and replay it afterwards** (chosen). The protocol sees nothing of it.
  `CatchUpTest` shows one round of pages for each returning node, even when the peers retain nothing.

The repair rate also had to stop counting the writer's own rate. Otherwise no copy could follow a writer above the limit.

## What the simulator found

Every random run now requires each copy to catch up while the load continues.

1. One seed in 1,500 failed at first. Under a closed loop at the nodes' capacity, the four fastest set the pace, and an equal
   node cannot gain. The other nodes now limit the volume's rate while a copy lags.
2. The limit exempted frames that had already committed. The nodes then took turns in the quorum, and passed 1.6 times the limit. Such frames now
   count, up to a debt of 20 ms.
3. Frames that waited for the limit overflowed the nodes' memory, all six dropped them, and commits stalled until a resend.
   **Pausing the socket was the wrong fix:** the lag moved into socket buffers, where a node could not see it, and 4 of 3,000 seeds failed. The writer now
   sends at most 4 MiB beyond the commit point.
4. That window deadlocked with readmission, which needs the log's end. It now extends to the admission's LSN.
5. One limit served both neighbors and catch-up. No simulated value was both below the slowest laggard's capacity and high enough for a large
   rollback to end in time: 9 of about 16,000 seeds failed. They are two limits now, and 25,000 seeds passed.

The limit is fixed, so a copy whose node cannot take 40 MiB/s does not gain on a bulk load. A limit that followed the laggard
would let one slow disk throttle an on-sale, which four of six is meant to prevent.

That stays open, and `CatchUpTest.ACopyOnASlowDiskGainsOnlyUnderALowerLimit` expects the failure. A design that was not built: the writer paces only log with
many bytes for each commit, at a fraction of the rate that the laggard reports, and ignores a laggard below a few MiB/s. It would slow a bulk load to the pace of one disk.

## Damage to the journal

A volume whose only record was in a damaged batch lost the root of its page file, and copied itself whole. Copying forward puts the
records of all idle volumes into the same few batches. Every other volume had to scrub before it voted, in case its root was stale.
A copy of the root in each page file would cost a second sync for each checkpoint. Journaling each record again in a later batch
costs a few hundred bytes. Two damaged batches still force the scrub, and a whole copy if they held both records.
