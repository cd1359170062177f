# Invoices used an old size, and a shorter period than requested

**The size.** With one insert a second, a truncated table of 24 MiB was still billed after 180 s, and growth was missed likewise. The size is that of the last checkpoint, and a volume with little redo
had one only when idle. Now redo of about 45 s also starts one, with the jitter of the size threshold, so that the six copies do not all run at once. That is at most one more checkpoint a minute for each active volume.
Rejected: asking the compute, which a dropped database lacks, and which would leave the freed pages on the disks.

**The period.** A request for 40 days returned the 35 that are kept. It is now refused. A field or a warning was rejected, because an existing invoice script reads neither. Raising the retention had the same effect
for hours that were already deleted, so each deletion first records its end in etcd.

**Tests.** `NodeLimitsTest.TheStoredSizeOfAVolumeThatIsNeverIdleFollowsItsPages` and `test_a_period_that_starts_before_the_retained_hours_is_refused`.
