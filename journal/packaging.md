# Packaging, and the first trial as a user

## Choices

- **CPack, not debhelper.** One list of installed files serves `cmake --install` and the package, and `dpkg-shlibdeps` still finds the
  libraries. The price is two hand-written maintainer scripts of five lines each.
- **The package starts nothing.** No machine has every role, and no configuration is right by default. An upgrade restarts nothing either,
  because restarting three storage nodes at once would stop commits.
- **`KillMode=process` for the agent.** systemd's default would kill every compute with its agent, and so close every session on the host.
- **etcd is recommended, not required.** Debian's package starts a service, which a storage machine has no use for.
- **The manual is in `share/tusker`, not `share/doc`,** which minimal images leave out.
- **The format fixture is a whole local cluster,** with etcd and the agent's state, because an upgrade must keep those too. It has no stored
  expected output: the test runs the same SQL on PostgreSQL and compares. It is 400 KB. Its addresses are part of its state, so it needs fixed ports.

## Trials

| Trial | Result |
| --- | --- |
| The package on a minimal Debian 12 (`debootstrap --variant=minbase`), as an ordinary user: start, connect, load a CSV file with a byte order mark and CRLF, resize, schedule, replace a node, the small on-sale, restart | Passed. |
| The same, `pg_dump` without flags into a new database | **Failed**: the dump had `REVOKE USAGE ON SCHEMA public FROM PUBLIC`, which Tusker refuses. `pg_namespace.nspacl` was null, and `pg_dump` assumes PostgreSQL's initial privileges for that schema. Every test had passed `--no-privileges`. Fixed. |
| The units under a real systemd, in an emulated machine: three etcd members with TLS, six storage nodes, a controller, an agent and two gateways, from the example configuration and on addresses other than loopback | Passed. A session survived a restart of the agent and a reload of the gateways. A package upgrade, a killed compute and a purge behaved as documented. |
| Deploying from the manual alone | It did not say how to make certificates or configure etcd. `docs/installation.md` now has the commands of that trial. |

## A second trial, from the manual alone

As the user `nobody`, on a local cluster and on a deployment by hand: three etcd members with TLS, two controllers, two agents, two
gateways and nine storage nodes, each on its own loopback address.

| Trial | Result |
| --- | --- |
| Start, load, resize, schedule, move, drain, drop and undrop, usage, `pg_dump` and `pg_restore`, and the SQL examples | Passed. |
| Restoring etcd from a snapshot that predates a creation, a move and a new password; starting it empty; replacing a disk and a node; rebuilding after three nodes are lost; `db recover` with four nodes | Passed. A session stayed open through the restore. An empty etcd lists no database for about two seconds, which the manual now says. |
| The README's `export TUSKER_DATA_DIR`, then the deployment guide's `export TUSKER_CONTROLLER` | **Failed**: the controller silently won. By the code it also won against an explicit `--data-dir`, so `db drop --purge` would have reached the wrong cluster. CLI11's `envname()` treats each flag alone. A flag now overrides both variables, and a tie is refused. |
| `tusker up --node-flag` with a misspelled flag | **Failed**: the error quoted the log's last line, "Run with --help", and the flag was remembered with no way to remove it. It now quotes the cause, and `--no-node-flags` exists. Undoing the flags of a failed `up` would not have been enough: on a running cluster that `up` succeeds. |
| `tusker up --host-units` on a running cluster | It reported success and changed nothing until the next restart. It now names the nodes that keep their flags. |
| `node stop storage-2`, then at once `node replace storage-3` | **Failed**: it erased the node, because the controller still reported the first as up. The guard now checks the processes too. |

Left as it is:

- A `--prewarm-file` is not checked when the schedule is made, and its error reaches only the compute's log.
- `tusker down` kills the agents, so up to a minute of usage is not billed.
- `tusker status` of a remote cluster lists neither controllers nor etcd.
- A remote cluster's saved URLs are keyed by the first controller in the list.
- The local cluster grew from 367 MB to 3 GB, with nine storage nodes and about ten small databases. Journals are the likely cause; that was not checked.
- An on-sale of 27 checkouts failed the benchmark's check that 80% of them sell. Its answers were right.
- `node replace` does not check that the other nodes have finished their own rebuilds.
