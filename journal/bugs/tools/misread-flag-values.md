# Values of flags were read as other values

**Found by** the independent test of the operator's tools.

**Symptoms.** `--max-units 010` was 8. `--max-rollback-nodes ""` was 0, the least safe value. `data-dir = "/srv/disk "` started an empty node in a new directory, `~` was a
directory's name, and one of `data-dir` and `data_dir` was ignored. A space after the comma of `--controller`, or a CR after `TUSKER_TOKEN`, gave a misleading error.

**Cause.** CLI11's conversions were used as they are.

**Fix.** `NormalizeFlagValues` applies to every flag of every program, and so to configuration files. A repeated key is an error.

**Cost.** A value can no longer begin or end with a space.

**Test.** `test_flag_values.py`.
