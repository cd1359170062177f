# No time after the end of a grace period could be restored

**Found by** the independent test of the operator's tools.

**Symptom.** After a dropped database's day had ended, a restore to any later time failed with "the archive lacks the objects".

**Cause.** The purge marker had the present time, because an undrop could still follow it, and nothing wrote a final one.

**Fix.** Once the archive is complete, the end of the grace period becomes a requested purge, which excludes an undrop. The next round writes the final marker and deletes the copies.

**Cost.** One more write, and one more second. Not measured.

**Test.** `test_a_time_after_the_end_of_the_grace_period_can_be_restored`.
