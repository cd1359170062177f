# A copy repeated its page copy and did not catch up under load (open)

**Found by** the seed campaign on 4cd01454, in 1 of 5,000 seeds:

```sh
build/release/bin/simulate --scenario random_in_upgrade --seed 60002658 --verbose
```

**Symptom.** After the faults had ended, node F did not catch up within 10 simulated seconds of load. The other five copies were current, commits went on, and nothing was lost.

**Cause, not established.** The trace has six page copies by F, the last three about 5 s apart. Each replay of its spooled log is followed at once by another page copy, so the log after the spool's end seems to be gone from its peers by then.

No fix was attempted. The seed replays only on that commit's storage code, so it is not a test.
