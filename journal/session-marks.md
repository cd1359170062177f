# Recording session changes with the commit

## Problem

After a crash, a session continues from its gateway's copy, which is as of the last reply. If saved work and a change of the session both lost their replies, the session must end. The successor guessed that
from the unanswered texts and the routines, views and triggers that they name. The guess was patched three times before 0.2.0. Independent tests then passed it with a dozen more spellings, a portal whose
text was unknown, and a routine that dropped itself. It also ended sessions whose requests had not run at all.

## Options

| Option | Result |
| --- | --- |
| End every session with an unknown outcome | Exact, but each session in an autocommit `SELECT` would close. |
| Tell the gateway before the commit, and wait for its answer | A round trip while locks are held, and a new link record that 0.2.0's gateways do not know. |
| A second bit beside each commit bit | The successor does not know the id of an unanswered autocommit transaction. |
| **A mark for the session, logged before the commit record** | Chosen. |

Only the last was built.

## Design

- **What counts.** The code that makes a change says so (`SessionData::RecordLastingChange`). Settings count at the commit, and only if their values differ.
- **When a mark is written.** At a commit that writes or notifies, if a change has no confirmed reply. The change may belong to an earlier request whose reply was sent and lost. Gateways of every release
  return output credit with the next input, so a full window proves that all replies have arrived. A client that waits for the reply to its `SET` therefore causes no mark.
- **A change behind the saved work** is no part of it, but gets a mark too, if storage takes one.
- **Which marks are news.** Marks are numbered. A session with a mark adds the newest number to each reply's `TransactionImage`, and the successor compares the two. A counter for each session would be exact
  for a pipelined `SET` whose reply did arrive, but an idle connection has no byte left. Such a session ends, as it did before.
- **Where.** An unversioned tree, whose root is in a field of the root page that was zero. Earlier releases ignore it, so the format's version stays, and they can still succeed this one.
- **Whether the lost compute wrote marks.** A flag in the copy would outlive a move to an older compute. The compute's random id says it instead: 0.2.0's are odd, and the new ones even. After a crash of 0.2.0,
  sessions end where they would get 08007.
- **Removal.** Each write erases two marks of sessions whose clients have left, and after two minutes two of earlier computes. A session that only lost its link keeps its mark, because its gateway may yet resume it
  elsewhere. An entry of 12 bytes stays for each compute whose marks expired, so that a gateway that was paused for longer cannot take their absence for a fact.

A lost quorum has the same hazard without a crash. There the undo log of the discarded replies has the fact. Keeping the change instead of ending the session was rejected: its value may come from a commit that is
not durable, and a later crash could still undo the transaction.

`unanswered_requests.cc` still follows `BEGIN`, `COMMIT` and `ROLLBACK` to choose between 40001 and 08007, where an unknown text gives 08007. Whether a portal that was bound earlier can end the block is now in the image.

## Not covered

A `PREPARE` of a new name, and a new custom name from `SET LOCAL`, are as of the last reply, also if the unanswered work was saved. They give an error when they are used.
[`currval`](bugs/protocol/currval-names-previous-row.md) and [terminations](bugs/protocol/crash-forgets-termination.md) later got marks of their own kinds.

## Cost

A mark is one write of a tree, under one mutex for the database. Each later reply of that session carries its number to the gateway. The time was not measured, because other
work kept the machine's load average near 100.

| 500 times, in one session | Log bytes for each |
| --- | --- |
| `INSERT` | 97.3 |
| `SET`, and after its reply `INSERT` | 97.2 |
| `SET; INSERT` in one string | 112.5 |

## Tests

`tests/session_simulation/pipeline_test.cc` runs 20,000 random scripts against the rules of `docs/sessions.md`, and catches six mutations. It found holes in the first version of this work: a reset that had
partly arrived at a crash or a lost quorum failed without ending its session, and a finished `BEGIN` portal made a failed request unresumable. The test on real programs found that `SET ROLE` got no
mark, because the role is stored among the reset values.
