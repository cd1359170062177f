# Four simulated runs made no progress in time (open)

**Found by** the seed campaign on 4cd01454, from seed 60000000 on: 20,000 seeds each of `random`, `random_with_read_errors` and `random_on_slices`, and 5,000 of each other scenario of both simulators.
Each of these four passed the limit of 10 simulated seconds. No run reported a lost commit or a wrong page.

```sh
build/release/bin/simulate --scenario random_in_upgrade --seed 60002658 --verbose
```

| Scenario | Seed | Symptom |
| --- | --- | --- |
| `random_in_upgrade` | 60002658 | One copy did not catch up under load. It made six page copies, the last three about 5 s apart, and each replay of its spooled log was followed at once by the next. |
| `random_with_read_errors` | 60015354 | A change of membership did not end, and its writer waited for a quorum. Four nodes were still catching up. |
| `random_on_slices` | 60015354 | The volume was not sliced, in a run without a fault whose writer made only 12 commits, with bulk loads. |
| `random_on_slices` | 60019764 | The slices were not repaired under load. |

**Causes.** None is established, and no fix was attempted. All four seeds pass on 9e57018a. The later changes of storage alter a seed's schedule, so that does not show whether they are regressions.

A seed replays only on the same storage code, so these are not tests.
