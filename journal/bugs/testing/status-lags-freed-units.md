# A test read a moved database's host too early

Found by a run at a load average of 94, in which `test_idle_neighbor_moves_when_the_host_is_short` saw the busy database grow while the idle one still had its old host.

**Cause.** The source's agent frees the units when it commits a move. It then removes the compute's directory, and only its reply makes the controller show the new host. That order is from reading the code.
With etcd paused for 2.5 s just after the old compute had exited, one of eight runs failed in the same way, and showed the new host 2 s later.

**Fix.** The product is unchanged. The test requires that the old compute has exited when the neighbor grows, and then waits for the new host.
