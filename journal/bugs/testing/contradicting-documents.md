# The documents contradicted or narrowed each other

**Found by** an independent comparison of the specification with every promise in the documents.

**How it showed.** `docs/promises.md` or a page's first sentence promised something without a condition, and another page took part of it back.

**Cause.** Each limit was written down where its mechanism is described, and not beside the promise. Some caveats had also outlived their bugs.

**Fix.** The stronger promise stays. It has an exception only where keeping it needs a feature, or would weaken durability, fencing, isolation or a resource
bound. Any other difference is a bug, and belongs in the README's known issues.

## Outdated caveats

- `tusker down` no longer loses usage, since an agent saves it on SIGTERM.
- A role's login waits for a restarting compute. Three logins were tried, after two kills and one pause of the compute, and all succeeded.
- The wait for a host has no timeout of its own, and `statement_timeout` ends it. The two pages only read as if they disagreed.

## Exceptions

| Promise | Exception | Why the promise cannot be kept there |
| --- | --- | --- |
| A short host aborts nothing. | 53200 beyond the host's budget, 40P01 for a deadlock on memory | Resource bound. The work could finish only beyond the cap or the budget, and would hold its locks for ever if it waited. The promise for a resize has no exception. |
| A changed bound applies at once. | An open transaction keeps its maximum. | The brief delays a shrink rather than abort a transaction. |
| The cap bounds real memory. | Mapped program files | They are shared by all computes, and the kernel can drop them. Charging them needs a cgroup, and the specification asks for the engine's own accounting. |
| Units bound CPU. | 110% over 5 s, as before | The engine's own accounting charges CPU after its use, so it needs a tolerance. The further exception after a growth [is gone](../memory/cpu-above-cap-after-growth.md). |
| A move closes no session. | A gateway that is silent for 60 s | Resource bound. The compute cannot tell it from a dead one, whose sessions would keep their memory and locks for ever. |
| Increments, locking before reading and `SKIP LOCKED` never get 40001. | A changed read, a read past the bounds of the check, a partly read cursor, a statement that cannot run again | Isolation. Going on would show one transaction two snapshots. An exact record of every read would be unbounded. |
| Nor does a function that is its transaction's only statement. | A conflict after sent rows, a commit, `setval` or the release of an earlier lock | Isolation. Others have seen the first run, and holding back all output would be unbounded. |
| Recovery needs no operator. | Nodes that never return, and a full etcd | Durability and fencing. Only an operator knows that a node is destroyed, or that a disk is no old copy. etcd's quota is a resource bound. |
| A replaced writer does not answer. | `db rebuild` while the old nodes are only cut off | Three of six nodes cannot fence the other three. The command takes the operator's word. |
| Reads go on with three nodes. | A read that has seen an undurable commit; a node that has restarted | Durability and fencing. The reply would reveal a commit that can be lost, and the node may have an old disk. |
| New connections wait for a successor. | 57P03 after 15 s | Resource bound. A waiting client holds one of the gateway's connections, which all databases share. |
| Sessions keep their locks after 58000 or 08007. | A lock that the failed requests released | Isolation. Another session may have taken it. Held cursors and savepoints end too, since they may contain what was never saved. |
| A client that stops reading delays nobody. | Those who wait for its transaction or locks, a move included | Isolation. Only aborting the transaction would free them. |
| `pg_xact_status` reports an outcome. | It may be null after a day. | Resource bound. The status pages would grow for ever. |
| Usage survives. | etcd is lost, and its snapshot is older | It needs a second store of usage, which is a feature. |
| Minimum sizes and schedules are kept free. | Memory that open work holds; minimum sizes beyond the budget | Taking the memory would abort a transaction, and granting the units would pass the budget. |
| PostgreSQL's rows, or 0A000 | The listed differences | Tuning options have nothing to act on, and refusing them would stop ordinary dumps and drivers. The others are features. |
| A dump restores into PostgreSQL. | Counter declarations and roles | PostgreSQL lacks counters, and its own `pg_dump` omits roles too. |
| Loads, index builds and checks work at any size. | 32 GiB of spill files, and the host's disk | Resource bound. The databases of a host share that disk. |
| A restore reaches any moment. | A gap in the archive | Resource bound. The log that a failed archive has not taken cannot stay on the storage nodes for ever, and commits do not wait for the archive. |
| Rails and Prisma work unmodified. | Scratch databases, and the untested versions | `CREATE DATABASE` is a feature. The compatibility page already said both beside its list. |

## Bugs, which got no exception

A replaced password works for some seconds at an application gateway, and for longer at a gateway that is cut off. Some moves still close sessions. An evicted lock
stamp can give 40001. A host's failure loses its last usage, and a partition bills twice. `db status` and `tusker_status` count pages differently.

**Cost.** None, since no code changed.

**Test.** None. The statements were compared with the code and the tests, and only the role's login was run.
