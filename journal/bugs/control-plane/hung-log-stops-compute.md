# A compute stopped at its next log line if its host's disk hung

**Found by** the independent test of the core, with [the hung disk of a host](hung-host-disk.md).

**Symptom.** The compute was replaced on another host after about 25 s, and its sessions closed.

**Cause.** The thread that had a message wrote it.

**Fix.** A thread of its own writes the log, and exits after 10 ms without a line. The caller still waits for its line, so a crash loses none. If that takes 1 s, nobody waits until the queue has
drained. It holds 128 KiB, and a later line counts what was dropped. A failed check still writes directly.

**Failed attempt.** Quoting the message in the caller, so that the thread allocates less, saved no memory.

**Cost.** An idle compute has 2,672 KiB of private memory instead of 2,534 (medians of ten computes, three runs), against a goal of 8 MiB. With every statement logged, `SELECT 1` took 448, 329 and
350 µs, against 209, 435 and 245, on a busy machine. Lines that are queued behind a hung write are lost if the process exits.

**Other programs.** They first kept writing directly, so a hung disk stopped a gateway at its next line. `InitializeProcess` now gives each the same writer. Its thread blocks all signals,
because it can start before the program has blocked those that it handles.

**Test.** `test_hung_log.py`, which was an expected failure. It uses a full pipe, not a frozen file system.
