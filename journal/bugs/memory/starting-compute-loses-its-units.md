# On a short host, a starting compute lost the units of its state

Found by the independent test of the fixes of resizing.

- **Symptom.** A neighbor's minimum waited for units that sessions or a catalog held. After a cold start, or a crash whose sessions resumed 4 s late, the neighbor got them. The database then passed its cap, or answered nobody.
- **Cause.** The agent keeps held units for their database, but a new compute holds nothing yet. Keeping the size for 2 s only covered sessions that came at once.
- **Fix.** While a compute loads its catalog or resumes sessions, it reports the size that they need, and minimum sizes give way to that as to a schedule.
- **Cost.** One appended field in the compute's report. The neighbor shrinks below its minimum again, as before the fault.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`.
