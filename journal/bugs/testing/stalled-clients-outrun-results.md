# A test opened stalled clients until it had no descriptors left

Found by repeated runs of the test suite on a busy machine. The cause is not established.

**Symptom.** `test_stalled_clients_do_not_close_a_reader_of_another_database` opens clients that request 2 MB rows and do not read, until the gateway evicts one. That takes about 15 clients.
In two of five runs of the suite, it opened about 10,000 in 75 s and failed with `EMFILE`, without an eviction.

**Likely cause.** The loop did not wait for a client's result before it opened the next. Once the requests were ahead of the compute, too few rows reached the gateway to fill 32 MiB. That
would be a stall of the compute under such a flood, so it is a known issue. Eight runs of the loop alone, bounded at 1,000 clients, did not repeat it.

**Measured.** Bursts of 20 to 1,500 such clients filled the buffers within about 5 s. In two runs with 2,380, no further query sent a first row for 8 s and for 12 s, although the compute was
almost idle and used a third of its memory. `SELECT 1` was answered throughout. The delay's start and length vary, so no test of it would fail reliably. The system is not changed.

**Test.** The test is about the gateway's choice of a client. Two rows of 2 MB almost fit in a socket, so a stalled client could leave little in the gateway. It now stalls 16 clients in turn,
each on one row of 7 MB. Its assertion is unchanged, and it fails on ce991b7, which closes the reader.
