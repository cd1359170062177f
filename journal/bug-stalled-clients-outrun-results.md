# A test opened stalled clients until it had no descriptors left

Found by repeated runs of the test suite on a busy machine. The cause is not established.

**Symptom.** `test_stalled_clients_do_not_close_a_reader_of_another_database` opens clients that request 2 MB rows and do not read, until the gateway evicts one. That takes about 15 clients.
In two of five runs of the suite, it opened about 10,000 in 75 s and failed with `EMFILE`, without an eviction.

**Likely cause.** The loop did not wait for a client's result before it opened the next. Once the requests were ahead of the compute, too few rows reached the gateway to fill 32 MiB. That
would be a stall of the compute under such a flood, so it is a known issue. Eight runs of the loop alone, bounded at 1,000 clients, did not repeat it.

**Change.** The test is about the gateway's choice of a client. It now waits for the first bytes of each result, the reader's too. Its assertion is unchanged. The system is not changed.

**Test.** It passed 30 of 30 runs beside a build, and fails 3 of 3 on ce991b7, which closes the reader.
