# The history checker restored a branch that had no first image

With an archive, the checker's database is a clone, and it requires every moment of a round to be restorable. A full copy served only once its first image was written. A branch serves at once.
In one run, the first fault stopped the archive and replaced the storage nodes before that image was complete, so the restorable range began 21 s into the round, as [the manual](../../../docs/backups.md#cloning-a-database) says.

The campaign now waits for the first image, which is the state from which it started before. The limit itself remains until a branch's archive can refer to its source's files.
