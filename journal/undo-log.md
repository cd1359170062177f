# One undo log for a session's effects

## Problem

Of 244 bug entries, 23 mentioned reruns. Five loops caught `RerunStatement`, and each restored other state. Six predicates decided whether a statement could be rerun, restarted, replayed or
preempted. `currval` and advisory locks were each saved twice, by different code. Fixed limits in those structures gave 40001 after `setval` and advisory unlocks.

## The log

| Option | Result |
| --- | --- |
| A vector with an entry for each change | Not built. An `INSERT` of ten million rows calls `nextval` as often, so it needs compaction and an index. Its growth is a large allocation after an effect, where nothing may throw. |
| An ordered map from frame and object to the state before the first change | Chosen. Ending a frame moves its nodes to the parent without allocating, and drops a lock that was taken and released. |
| One object for the transaction and the unsent replies | Not built. The link's thread drops the replies' frame while the session runs on another, and an idle session would need a pointer. So two segments share the class and the entry types. |

A frame that begins before the log is allocated has position 0, so a statement without such effects allocates nothing. The catalog and the pending notifications are logs already, and a frame holds a position in each.

Barriers are not entries. The engine has to know them before it moves a snapshot, and sending rows must not allocate. A statement keeps the index of the first frame after the last irreversible effect, and one bit for each other barrier.

Callgrind counted these instructions for each statement of `sql_session_benchmark`. The two builds also differ in unrelated commits. Timings on the busy machine varied by 30%, and showed no difference.

| Statement | Before | After |
| --- | --- | --- |
| `constant` | 7,394 | 7,417 |
| `point` | 11,755 | 11,809 |
| `function_with_10_points` | 134,700 | 134,977 |

## `setval`

| Option | Result |
| --- | --- |
| Apply it when the statement ends | Rejected. During a lock wait others would draw past `setval(s, max(id))`, which would then issue their values again. |
| Lock the sequence until the statement ends | Rejected. A row's holder that calls `nextval` would deadlock with the statement that waits for the row. |
| Compare positions to see whether others have used it | Misses another session's `setval` to the same position. The counter now counts its changes. |
| Undo it if nobody else has changed the sequence | Chosen. It needs one position for each frame, for any number of calls. |
| Otherwise give the rerun new results | Wrong for a reset: `n := last_value; setval(s, 1)` would store the position after its own reset. |
| Otherwise give the rerun its earlier results | Wrong if it then reserves a larger block with `setval(s, nextval(s) + n)`, which overlaps the others' values. |

So the rerun gets its earlier results while it repeats the calls. If it departs from a `setval` that moved forward, it is rerun once more with new results. That call then only consumed values, as any rerun may.

A call in the place of a permanent one never sets the sequence back. The first version stopped at the other session's last value instead, to let a function give back its own. A test showed
that `setval(s, 1000)` then issued again the values from 1002 on that the rerun had just drawn and committed.

## Why one advisory unlock still gives 40001

Session A holds lock L from an earlier statement. B has updated row R, and waits for L before it commits. A's function reads R, releases L, and writes R from the value that it read.

1. A's write follows B's commit, because B holds R. To lose no update, A's read must follow that commit too.
2. B commits after it has got L, so after A has released it.
3. A's read belongs to the hold that its earlier statement began, so it precedes that release.

No order satisfies all three. Delaying the release makes A and B deadlock. Waiting for L again puts B's critical section inside A's, whose first part the client has seen. So one of them must fail.
If the function took L itself, the rerun takes it again, and step 3 does not apply.
