# A new database's log had no hold for two seconds

- **Symptom.** If its archiver and every controller stopped then, the other copies could remove unarchived log, which left a gap.
- **Cause.** A hold came from the archiver's report, which took one round of the controller to request and another to distribute.
- **Fix.** The request that creates a volume also holds its log. That hold outlasts the next list of holds, which the controller may have made before the creation. From then on, the controller holds every archived volume of which it has no report.
- **Test.** `test_every_copy_holds_the_log_of_a_new_database`.
