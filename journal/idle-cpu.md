# The CPU of an idle cluster

## Problem

After health checks and a faster election were added, 1,000 idle databases seemed to cost three times as much CPU as in 0.1.0. Scaled to 3,000, that was the
whole allowance of one core.

## Findings

Two clusters of 1,000 databases ran side by side on a busy machine. The figures are cores, from process CPU clocks over three windows of 24 s.

| Part | Before | After | Cause |
| --- | --- | --- | --- |
| Storage nodes | 0.009 to 0.010 | 0.010 to 0.014 | No regression. The first measurement had caught each new volume's one checkpoint, 15 to 30 s after its last write. |
| Computes | 0.020 to 0.023 | 0.017 to 0.019 | Each check woke two threads. The worker is now woken every 20 s: 258 wake-ups a second instead of 431. |
| Agent | 0.014 | 0.015 | Half is the kernel's sending of the checks, and most of the rest is scans of the computes. |
| etcd | 0.072 to 0.082 | 0.068 to 0.076 | The leader no longer reads the node records each second. It still looks for a standby's ping five times a second, whatever the number of databases. |

`tusker bench fleet --variant idle --scale full --time-scale 0.5` then gave 0.25 cores for 3,000 databases, in one run: etcd 0.091, computes 0.055, the agent
0.049, storage nodes 0.029, the controller 0.024.

## Rejected

- Checking only computes that have sessions gains nothing, because connection pools keep one open to every database.
- Checking an idle compute every 30 s would save an estimated 0.07 cores, and leave a database that hangs unserved six times as long.
- Polling etcd less often leaves a leader too little time to answer a second process of its own name, which waits only 0.6 s.
