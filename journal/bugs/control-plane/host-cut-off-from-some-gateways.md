# A host that some gateways could not reach kept its databases, and a stuck worker went unnoticed

**Found by** the review of the known failures.

**How it showed.** The clients of up to half of the gateways got 57P03 for as long as their path to a host was down. A compute whose second or later worker hung was never restarted.

**Cause.** The only remedy was a failover, which closes the other gateways' sessions, and so needs a majority. The agent's probe went to the first worker only.

**Fix.** After 5 s the databases of such a host move, with their sessions, to hosts that no gateway reports. A gateway that reaches fewer than half of the hosts is ignored, or its few
hosts would get every database. The probe goes to every running worker.

**Cost.** A database with sessions on the cut path moves only once TCP has closed that link, after about 30 s.

**Tests.** The fleet simulator's `host_without_one_gateway`, and `EveryWorkerIsProbed` in `scheduler_test.cc`.
