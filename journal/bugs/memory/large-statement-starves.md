# Newer statements kept a large one waiting without limit

Found by the independent test of paused readers, as waits of over a minute at 1 unit.

**Symptom.** A statement that needs most of the memory was still waiting after 30 s beside five sessions with statements of 6 MB and 4.5 s, beside eight with 0.5 MB and 0.5 s, and beside three open transactions.
A deadlock on memory was not ended while other large statements kept arriving.

**Cause.** Only a waiter that lacked bytes held later ones back. One that lacked the right to pin memory, or needed the 4 MiB for a statement that runs alone, did not. A stalled queue admitted another
statement every 2 s, which also restarted the deadlock timeout. And an open transaction's statements were always first.

**Fix.** An older transaction has a head start of at most 5 s. A statement that has waited for 1 s is protected as soon as only later ones block it (`src/memory/README.md`). The three cases took at most 10.4, 2.3 and 5.4 s.

A leader that fits also passes the limit on retained memory at once. It used to wait 3 s when another statement retained more, which readers of wide rows met at every row once their buffers were reserved.

**Rejected.** Strict order: one upload that waits behind a long export would stop every statement above 64 KiB. Undoing statements that are running: that does not help against those that have sent rows.

**Cost.** While a statement is protected, later ones above 512 KiB run one at a time. In the first two cases the load finished 19 statements instead of 32 and 245 instead of 518, in runs about half as long.

**Test.** The simulator's `wait_for_memory_under_steady_load`, which fails with the mutation `overtake_without_limit`.
