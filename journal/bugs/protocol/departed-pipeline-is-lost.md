# A closed session's pipeline was lost if it read before it wrote

A client sent `SELECT 1` and an `INSERT` without waiting for the replies, and closed its connection. PostgreSQL commits that row. In a queue of over a second, the session was ended before its turn.
No commit had been acknowledged.

A departed client's queued write keeps its turn, but the check used the classifier for a lost quorum, which reads only the first statement. It now covers every queued message.

The test's backlog was 150 long statements. Those run in slices, so it lost none of these pipelines. `test_departed_clients.py` now has 1,500 short ones.

Input that still waits in the gateway is dropped with its session. Keeping it would need the gateway to keep a closed session until the compute has taken its input.
