# Restoring in place

Undoing a mistake took a restore under another name, a drop, a rename and a new password in every application.

| Option | Verdict |
| --- | --- |
| Rewind the volume itself | Destroys the state that the operator may still need, and an interruption leaves neither state. |
| The command line restores, drops and renames | An interruption between the steps leaves the name unused, and the password cannot be copied through the API. |
| Drop, wait for the fence, and then make the copy ready | No moment has two writers. But the name is unused meanwhile, a new leader needs a state machine to finish, and a volume that has lost its quorum can never be fenced. |
| Build the copy, and swap both records in one etcd transaction | Chosen. Before it, the copy is an ordinary unfinished creation, which any leader purges. After it, both records are ordinary too. |

The swap has the limit of a drop: a compute whose agent and gateway are both cut off serves until its volume is fenced. The command waits up to 10 s for that, and
then warns. Such commits go to the dropped database, like all others after the restored time.

The time of the swap is part of the records, so it precedes the write to etcd, and the replaced compute commits until its agent hears of it. That takes about 10 ms,
or as long as no controller leads. A later restore to a time in that interval chose the copy, and so lacked every commit since the first restore's time.
Correcting the recorded time afterwards needs a second write, which the same failure of a controller would lose. So a restore to a time before the copy's first commit
now asks the replaced database's archive whether it has a later commit, not counting those after an undrop. This also works after the loss of the cluster.

The copy's record has the default bounds until the swap. With the source's, a database that fills its host could not be restored.
