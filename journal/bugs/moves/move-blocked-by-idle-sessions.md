# A move waited for sessions that could never become idle

**Found by** the independent tests of clients and of the record of clients' requests.

**How it showed.** `db move` never ended while clients took turns on a session-level advisory lock, and each attempt stalled the database for 1.6 s. It also waited for ever for a
connection that had only prepared a statement (asyncpg), or had sent Flush after Sync. The latter got no notifications either, and hung after 08007.

**Cause.** The pause held the lock's holder between two statements, so its waiters could not end. Every message opened a request cycle that only Sync closed.

**Fix.** During the pause, a holder of a session lock that has a waiter may run one turn at a time. Flush opens no cycle, and ends one that has only prepared or described statements outside a transaction.

**Attempts that failed.** None was built. Letting every lock holder run would have let a worker that holds a lock for life keep the pause from ending.

**Cost.** A pause that lasts over 3 ms reads the lock table. `idle_session_timeout` now applies to a session that has only prepared.

**Tests.** `test_clients_that_take_turns_on_a_session_lock_do_not_block_a_move`, `test_a_session_that_only_prepares_or_flushes_does_not_block_a_move`.
