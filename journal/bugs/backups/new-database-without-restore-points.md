# A clone's first commits could never be restored

**Found by** the independent test of the operator's tools. A restore to five seconds after `db clone` or `db restore` had returned failed for good.

**Cause.** A seeded volume has no log from LSN 0. Its first image was read beside the writer, and such an image restores nothing before its end.

**Fix.** The seeding ends with that image, while no writer exists, at the rate of a repair. If a node fails, the next one writes it. An archive that fails or stalls is
left out, because it must not prevent a recovery. The controller removes the image of a database that never became ready, and `latest` ignores it.

**Rejected.** Pinning the seeded pages on all six copies would not delay the database, but needs a second root in the page file's format.

**Cost.** With an archive, a clone or restore reads and writes its data once more before it serves; not measured. New optional fields in the seeding's messages, and a stage `archiving`.

**Tests.** `test_a_clone_can_be_restored_to_its_first_moments`, `test_a_clone_does_not_need_the_archive` and `test_a_cancelled_clone_leaves_nothing_in_the_archive`.
