# Temporary schemas vanished, or outlived their session

**Found by** the independent tests of histories and of clients.

**Symptoms.** After 08007, a session could not see the temporary table of its saved commit, and nothing dropped it. The table of a client
that disconnected before its reply stayed until the compute restarted.

**Causes.** The schema's name is a setting, which discarding output restored although the commit stayed in the log. The reaper's
`DROP SCHEMA IF EXISTS` read the durable catalog, which did not have the schema yet.

**Fix.** Discarding output keeps the name. The reaper takes a transaction id first, and so sees every appended commit.

**Cost.** None.

**Tests.** `test_temporary_table_of_*` in `tests/isolation/test_quorum_loss.py`.
