# A move after a schema change took the database down

**Who found it.** The independent test of the handover, in the new design.

**How it showed.** At 1 unit, 800 sessions shared 60 prepared `SELECT *` statements. After `ADD COLUMN` and a move, the new compute did not listen. It ended one session every 60 s, and a
restart began the same load again.

**Cause.** A statement whose columns had changed was restored once for each session, so the sessions no longer fitted. The load precedes the first request, and each allocation waited 60 s
for other work to release memory, although none could run.

**Fix.** Sessions that shared an outdated statement share its restored copy. During the load, a wait at the maximum size lasts 2 s, and a few milliseconds once a session has failed to load.
Waits for growth and for the host are unchanged.

A second script moved 45 MiB of prepared statements to a host whose units were reserved, where the load waited for a grant. A move now counts the compute's memory outside its cache as a
minimum size, when it chooses and checks the destination.

**Cost.** A move asks the compute for its status once more. [A later fix](../moves/move-without-room-for-sessions.md) covers state that does not fit after all.

**Test.** `test_statements_stay_shared_after_their_columns_have_changed` and `test_a_move_to_a_host_without_room_for_the_sessions_is_refused` in `tests/integration/moves/test_handover.py`. `LoadDropsSessionsWithoutMemoryAfterOneShortWait` in `link_test.cc` covers the shorter waits.
