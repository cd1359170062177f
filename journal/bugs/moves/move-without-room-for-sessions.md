# A move closed a large session, or waited for ever on a full host

**Found by** the review of the handover, and the independent test of its fixes.

**How it showed.** A session with 156,000 advisory locks at `max_units` 1 ended in a move. A database with 45 MiB of prepared statements moved to a host whose other database held as
much, and then served nobody.

**Cause.** A load needs more than the state: the smallest pool, and one record with its decoded form. Nothing checked that before the old compute exited. The destination's check
counted only its neighbors' minimum sizes, and a load that waited for units had neither priority nor an end.

**Fix.** The compute checks the state and its longest record before it finishes the file. If they do not fit, the sessions stay, and the move fails and names `max_units`. It
remembers that, so that a drain's retries cause no pause. The destination's agent counts what each neighbor cannot give up. A load that still waits has the priority of a blocked
statement. After 3 s it is reported as a fault, and moves to a host with room. That failover is committed by the agent like a handover, so it never takes sessions that have resumed.

**Option that was rejected.** Loading above `max_units`. The state could then grow into the new size, one unit with each move.

**Cost.** The estimate is cautious: at `max_units` 1, moves are refused from about 122,000 locks on. If the destination fills up during the move and no other host may take the
database, such as the draining one that it came from, the load still waits for its neighbors.

**Tests.** `tests/integration/moves/test_move_memory.py`.
