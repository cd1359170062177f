# A crash used up a bounded sequence

- **Symptom.** After 17,000 of 30,000 ticket numbers and a crash, the other 13,000 were skipped. A clone and a restore start from the same stored state.
- **Cause.** The reserved range doubles up to 32,768 while a sequence is busy, whatever remains of it.
- **Fix.** A range takes at most 1/1,024 of the remaining values, so the last 1,024 are logged one by one. A cyclic sequence keeps 32, since it cannot run out, and a short one would otherwise log every call.
- **Rejected.** Returning the range when the sequence is idle does not help a crash during the sale. PostgreSQL's fixed 32 takes all of a sequence with 20 values left.
- **Cost.** By calculation, all 30,000 values take about 4,500 reservations. An `int` sequence is unaffected until its last 33 million.
- **Test.** `RecoveryTest.CrashSkipsAThousandthOfTheRemainingSequenceValuesAtMost`.
