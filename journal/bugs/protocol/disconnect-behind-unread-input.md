# A client that disconnected behind a pipeline kept its locks

**Found by** the independent test of the fixes for sessions.

**How it showed.** A client sent 100 KB of requests behind a running statement and closed. The statement ran on, with its locks.

**Cause.** Without credit the gateway does not read, so it never reached the end of the stream. With more input than the receive buffer holds, the close does not even leave the client's machine.

**Fix.** After a second without credit, the gateway asks the kernel whether the peer has closed. If the buffer is full it first enlarges it, through `SO_RCVLOWAT`, to more than a
client's kernel can hold.

**Options that were rejected.** Writing to the client draws a reset, but every message is visible to a live client, and a second urgent byte can corrupt its stream. Reading ahead
would put the input in the gateway's memory.

**Cost.** Two system calls a second for a stalled client, and up to 8 MiB of kernel memory for each of 32. The last requests of a client that has closed are dropped after a stall of a second, whatever their size.

**Beyond 32 clients.** The review of the manual noted that a further client's close was seen only when its kernel gave up, so its locks stayed. Such a client now gets `integer_datetimes = on` every second, which draws the reset.
A live client can see that message, but the protocol allows it at any time and it changes nothing. It is not used for the first 32, so that ordinary pipelines get exactly PostgreSQL's messages.

**Tests.** `test_a_disconnect_behind_unread_input_ends_the_running_statement`, `test_a_disconnect_is_noticed_beside_many_stalled_clients`.
