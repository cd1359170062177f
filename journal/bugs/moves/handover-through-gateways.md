# A handover lost sessions, locks and notifications

**Found by** the independent tests of clients, of the fleet, and of the record of clients' requests.

**How it showed.**

- A plain `db move` closed 1,700 of 4,000 idle sessions that had prepared statements, and exited with 0. The old compute reached over twice its cap.
- A session with 70 MiB of state, or halfway through a long message, aborted its gateway. On an application gateway, 512 KiB closed the session.
- Two sessions held one advisory lock without an error: the last statement of a client that had gone ran before the holder was back, and a holder that had missed
  one move was admitted in the next.
- A listener got the notification of a commit that was then lost.
- A short failure of the controller, or a second link, closed every lock holder and listener.
- A move during a delayed shrink started at `max_units`, where the sessions did not fit. A rename without a quorum ended a compute that had no possible successor.

**Cause.** Each session travelled through its gateway as a self-contained image. Shared statements and notifications were copied for each session, outside the accountant.
The old compute reported success after 3 s whatever was left. The new one knew only how many lock holders to wait for, and only from the controller's memory.
Nothing required the log to be durable.

**Fix.** The state no longer leaves the database. The compute *detaches* each session, which stays alive with its locks and channels, and gives the gateway a random token.
When every gateway has its tokens, it writes the sessions to the volume, each shared object once, and waits until that is durable. Whichever compute opens the volume next loads
them before it serves, with the old size as its ceiling, so the controller carries nothing. Until the write is durable, any failure calls the handover off, and the gateways resume
the same objects. A gateway sends no input until its token is answered, so it can repeat the attempt on another link. A handover first proves the quorum, etcd and each
gateway's connection to the controller, so that a pause that is bound to fail does not begin.

**Attempts that failed.** The first fix kept the images, named their handover, and let the old compute become its own successor when a gateway was silent. That removed the wrong
answer of the second move, but a late gateway still lost its locks, and the sizes were unchanged. Any design that sends the state through gateways leaves that window.
The first check of etcd stored the unchanged record, and passed with a full etcd, since a refused write of the stored value counts as applied. It now writes a new value to a key of its own.

**Cost.** The protocol between nodes is version 3, so a database does not move to an older host. Page 4 of a volume is the root of the saved sessions, which pass through the log and
the archive. A move takes two more durable writes and one more write to etcd, and a resumed session one more round trip; the pause was not measured. The sessions of a gateway that
crashes during a handover keep their locks for 60 s. A compute of the previous release still sends images, with their old limits.

**Tests.** `tests/integration/moves/test_handover.py`, and the image test in `session_test.cc`.
