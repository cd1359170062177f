# Bugs in the storage tier

| Found by | Bug | Fix |
| --- | --- | --- |
| Simulator, 12 of the first 1,700 seeds | A damaged map block marks every page id under it as lost: 512 for a leaf, 262,144 for a directory. They were repaired at one id for each round trip, and only as reads met them. | A repair lists all lost ids, and fetches ranges. A peer's reply also says which ids were never written. |
| Reading that code | A repair asked for an image as of the node's fold limit. But an earlier image from a peer can be ahead of that limit, and the index has then dropped the records in between. Repairing such a page again could have left it stale without any error. | The request covers the highest LSN that any base has had. |
| Simulator | A node learned its peers only when the writer attached. After the membership had changed completely, it kept asking retired nodes, and never repaired a page. | The writer repeats the attach whenever its set of nodes changes. |
| Simulator, 1 of 8,000 seeds | A node that still followed a replaced writer learned a commit point from a peer of the new epoch, and served the old writer a page beyond that writer's own commit point. The redo was committed and the old writer had no lease, so no client could see it. | A node takes a commit point only from its own epoch. |
| Reading the code | An empty copy started with the writer's current configuration at LSN 0. If that was a JOINT entry which was later cut, the copy would have kept it. | A volume's identity holds its first members. |
| Reading the code | A check that a frame's predecessor matches could fail on a correct log whose epoch had been pruned from the writer's history. | The check applies only where that history reaches. |
| Reading the code, after a test with 3,000 volumes and a journal of 2 MiB was slow | The limit that keeps copying forward from causing itself counted frames but not volume records. | It counts both. |
| Reading the code against the rules for formats | A journal batch of a later format version was taken for a torn write, and would have been overwritten. An unknown record type was taken for damage. Page file headers were never read. | The node refuses each of them before it writes anything. |
| A compute paused for over 10 s | The pause counted toward `commit_timeout`, so sessions got 58000 or 08007 from healthy storage. | The output gate, the quorum monitor and the page reader each leave out the time by which their timer is overdue. |
| Simulator, seed 14485 at 109dcb5 | Two damaged map directories gave 524,000 lost page ids, nearly all never written. A checkpoint stored them at a few for each iteration of the loop, and the node, out of redo memory, did not catch up within 10 s. | A checkpoint clears such ids in the map directly, 256 at a time. The same schedule then admitted the node at once. |

## Two clocks for `commit_timeout`

`test_commits_are_refused_with_three_storage_nodes_down` failed once: the write after a timeout got 08007, not 58000. The output gate
counts the timeout from when it holds a reply, and the volume from the monitor's next tick, so the volume could still accept a write for
up to 100 ms after the first client had its error. That write's outcome was needlessly unknown; nothing was wrong or lost. The gate now
gives a stalled volume 500 ms more, and ends the wait as soon as the volume refuses writes. With a 1 s timeout and the second write sent
at once, it happened in 4 of 36 trials before and 0 of 36 after. The test is unchanged.
