# Restoring in place

Undoing a mistake took a restore under another name, a drop, a rename and a new password in every application.

| Option | Verdict |
| --- | --- |
| Rewind the volume itself | Destroys the state that the operator may still need, and an interruption leaves neither state. |
| The command line restores, drops and renames | An interruption between the steps leaves the name unused, and the password cannot be copied through the API. |
| Drop, wait for the fence, and then make the copy ready | No moment has two writers. But the name is unused meanwhile, a new leader needs a state machine to finish, and a volume that has lost its quorum can never be fenced. |
| Build the copy, and swap both records in one etcd transaction | Chosen. Before it, the copy is an ordinary unfinished creation, which any leader purges. After it, both records are ordinary too. |

The copy first started right after the swap, and the command only warned if the old volume was not fenced within 10 s. But a compute whose agent is down serves
application gateways until the fence, so one connection string could commit to both databases.

| Option | Verdict |
| --- | --- |
| Fence before the swap | A change of leader in between leaves a ready database without a writer, and a volume without a quorum cannot be fenced. |
| Refuse to confirm the copy's generation | A compute asks for that only to readmit restarted nodes, so it opens without. |
| Withhold the route | Application gateways do not depend on published routes, and clients would be told that the database does not exist. |
| Withhold the assignment | Chosen. The swap stores `is_assignment_withheld`, so it survives a change of leader, and a database without a compute commits nothing. |

The leader checks every 100 ms, and clears the flag on the evidence that frees a [dropped database's name](bugs/control-plane/name-swap-splits-writes.md): the fence, the agent's
answer, or `node remove`. It checks every dropped database of the name, because a second restore can replace a copy that never started, and also the destination of a move that was undecided.
The copy still fails over while it waits; otherwise its dead host could not be removed. A leader of an older release ignores the flag. The test is `test_restore_fencing.py`.

The time of the swap is part of the records, so it precedes the write to etcd, and the replaced compute commits until its agent hears of it. That takes about 10 ms,
or as long as no controller leads. A later restore to a time in that interval chose the copy, and so lacked every commit since the first restore's time.
Correcting the recorded time afterwards needs a second write, which the same failure of a controller would lose. So a restore to a time before the copy's first commit
now asks the replaced database's archive whether it has a later commit, not counting those after an undrop. This also works after the loss of the cluster.

The copy's record has the default bounds until the swap. With the source's, a database that fills its host could not be restored.
