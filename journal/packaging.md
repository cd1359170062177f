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
