# A slow list of databases blocked every restore to `latest`

Found by a run of the reproductions on a busy machine, and explained by the independent test of the operator's tools.

- **Symptom.** After many databases were created and purged and the cluster was lost, `--at latest` failed for every name: "the archive object that names database ... is missing".
- **Cause.** The controller writes entries one at a time, with four syncs each. Archivers waited only 3 s for an entry, so a backlog left log without a name. Purges did not slow down either,
  so the backlog had no bound.
- **Fix.** A new database is not archived while it has no entry and the catalog makes progress. A purge waits for the archive, and so for the entry.
- **First version.** Its independent test found that the wait showed as a lag of 0, and that a clone which took over 3 s to create did not wait. The wait now counts as lag, and
  begins when the creation ends. The clone has no test in the suite.
- **Rejected.** Waiting without a limit: the storage nodes may reach an archive that hangs for the controller, and the running cluster can restore from it without an entry. So after an error,
  10 s without progress or a change of leader, archiving starts anyway. If the cluster is then lost, the restore needs `NAME.ID`, as its error says.
- **Cost.** On a slow archive, a new database becomes restorable later, and its purge takes longer, by the length of the backlog: 91 to over 243 s, instead of at most 10 s,
  behind 60 to 300 new databases with delayed syncs.
- **Test.** `tests/integration/backups/test_slow_archive.py`.
