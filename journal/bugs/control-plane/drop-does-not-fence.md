# A drop left its volume writable, and a purge deleted unarchived commits

**Found by** the independent tests of the control plane and of the operator's tools.

**Symptoms.** (1) With the agent down, a session of an application gateway went on committing after `db drop`. (2) A restore of a purged database lacked
its last 3 to 4 s, although the archive was healthy.

**Cause.** Only the agent stopped the compute. A purge deleted the copies at once, while the archiver still held log back.

**Fix.** A drop stores `needs_fencing` if the agent is down or the database is archived, and the controller then opens the volume under a new generation.
Sending only a promise was rejected: the nodes would not learn the last commit point, and so could not archive it. A purge of such a database is stored as a
request on the dropped record, which no command sees or undoes. It goes on once the volume is fenced and the archive has its end, or after 10 minutes.
The independent test of that fix found that the 10 minutes included a cluster's downtime, so a new leader deleted unarchived commits in its first round.
They now start no earlier than the leader's term (`test_the_timeout_of_a_purge_excludes_downtime`).

**Cost.** The files of an archived database outlive `--purge` by a few seconds. A drop whose agent is down waits up to 10 s for the fencing.

**Test.** `test_a_drop_fences_a_compute_whose_agent_is_down` and `test_a_purge_archives_the_last_commits_first`.
