# A login failed if its compute ended before answering

**Found by** `test_faults_under_load[crashes]`, in one run of CI.

**How it showed.** A connection attempt that began 0.3 s before the compute was killed got FATAL 57P02. New connections are promised to wait for the next compute.

**Cause.** The gateway forgot the startup request as soon as it had sent it on a link, and ended every client of a link that closed. The window is the time for which the compute has not answered, which
load widens. The restores that the test makes after each round had no part in it: the failure came during the round.

**Fix.** The gateway keeps the request, and reads no input, until the compute answers. If the link ends first, the client waits for the next compute. The same holds for a role's verifier query and
for a session that follows a move. BackendKeyData now precedes the compute's answer instead of following the request.

**Attempts that failed.** None. Pausing the compute during a login reproduced it at the first try.

**Cost.** None that a client can see.

**Tests.** `test_login_during_crash.py`. The fault test is unchanged, and keeps four restores in each round.
It then passed 30 runs in a row on a449de3, on 32 cores at a load of 58 to 182. So did `test_hot_pages_are_reloaded_after_a_crash` and
`test_restore_of_a_dropped_database_and_into_an_empty_cluster`, and `AnIdleVolumeDoesNotPinTheJournal` passed 100.
