# A compute's clock that was ahead hid commits from a restore

**Symptom.** After the clock had been set back, every time between the two readings was refused as ambiguous. Worse, until another commit followed, a restore to the
present silently omitted the acknowledged commits whose recorded time lay in the future.

**Cause.** The archive had only the writer's times. A step forward that is corrected looks like an idle period that a wrong step back follows.

| Option | Verdict |
| --- | --- |
| Assume that the later reading is right | Restores later commits after a wrong step back. |
| The archiver's time in each log object's name | The previous release could not parse the name during an upgrade. One storage node's slow clock would also decide. |
| A marker, if a commit's time is over 5 s ahead of both the archiver's and the controller's clocks | Chosen. Two clocks outvote one, and synchronized clocks cause no request. |
| Subtract an estimated offset from each commit's time | The archiver runs up to 5 s behind, so a restore to just before a `DELETE` could include it. |

**Fix.** The marker's time bounds its object's commits. A time that the bound does not settle is refused, with the nearest times that can be restored. So is a time before a
commit whose reading the clock later repeated, also within one object, which covers archives without markers. Before, such a time silently excluded the commit.

**Tests.** `test_restore_after_clock_step.py`, and the last three cases of `RestorePointTest`.
