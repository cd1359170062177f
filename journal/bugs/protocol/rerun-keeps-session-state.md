# A rerun kept the session state of the undone run

**Found by** the independent tests of histories, clients, transactions and resizing.

**Symptoms.** A trigger with a recursion guard in `set_config` was skipped in the second run: 500 sales totaled about 180, and a
seat was oversold. `lastval()` and `currval()` returned keys of undone rows. An exception block kept the locks that an earlier run
had taken, and the cursors that it had opened. A rolled-back insert left a deferred check that failed the commit. A plain `SET` in a
function with a `SET` clause was hidden until the commit. A rollback undid a pipelined `DISCARD ALL`, and the last step of
`CREATE INDEX CONCURRENTLY`.

**Cause.** Reruns were designed before routines. They restored the catalog and the notifications, savepoints restored the settings
too, and nothing listed the state that a statement can change.

**Fix.** `src/sql/session/README.md` has that list. Savepoints, exception blocks and reruns share `CaptureSettings` and
`RestoreSettings`, and reruns add the sequence values. The state is copied at a statement's first change, once for all enclosing
statements. Copying it at every start would put two atomic updates of shared settings on each statement, and a log of changes would
grow with a loop's iterations. Deferred checks are numbered, and a rollback records the range that it has undone. A kept lock gets a
new sequence number when it is claimed again. What cannot be undone forbids the rerun: `pg_advisory_unlock_all`, and `setval` on a sequence that
the transaction has read. `DISCARD ALL` and concurrent index builds commit at once.

The first version let a `setval` that moves forward pass. The independent test of this fix showed that the rerun then takes a value behind
it, sets the sequence back, and so issues that value twice. Forbidding it after every `setval` then gave needless 40001 errors.
 It also found guards on `pg_locks` and `txid_current_if_assigned` that saw
the undone run's locks and id. Both are now hidden from the session until it needs them again. Releasing those locks instead would lose
the place in the queue for which the statement was undone.

**Cost.** Two small allocations for a statement that calls `nextval` or changes a setting; not measured. A conflict after one of those
two calls now gives 40001.

**Tests.** `tests/isolation/scripts/reruns.txt`, `tests/differential/scripts/rolled_back_state.sql`, `tests/integration/protocol/test_portals.py`.
