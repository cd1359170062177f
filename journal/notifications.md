# LISTEN and NOTIFY

## Durability

Locks are released before a commit is durable, but a notification must not be sent before then.

| Design | Outcome |
| --- | --- |
| Send at the commit, and let the listener's output gate hold it | Rejected. Without a quorum the gate would replace the output with an error for a request that the listener never made, and its plain reads would stall. |
| Queue it until the commit point has passed its LSN | Chosen. One fiber polls the commit point, from every 250 µs to every 50 ms, and only while a listener waits. |

A batch takes its position in the queue before its commit. A transaction that waited for another's lock is therefore delivered after it.

## Memory

A session has one flag. Channels and queues are in the `NotificationHub`, and listeners share each batch. PostgreSQL fails the senders
when its queue is full. With a cap of a few MiB, one listener that is idle in a transaction would then stop every checkout that
notifies. Tusker terminates the slowest listener instead, which also tells it that it has missed something.

## Moves

The session's image has its channels and its undelivered notifications. The new compute restores listeners before it runs other
sessions, as it does for holders of advisory locks. A listener that arrives too late is terminated.
