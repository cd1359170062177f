# Rolling upgrade

## Problem

Storage nodes, controllers and agents could already be restarted under load. Two things were missing:

- A restarted agent adopts its computes, so they ran the old program for ever. Only a move to another host replaced one.
- Nothing kept a compute of 0.1.0 from a database that a new one had written. Its decoder skips unknown catalog fields, so it would have maintained
  `lower(name)` indexes with ASCII rules, and ignored counter declarations.

## Options for the guard

| Option | Result |
| --- | --- |
| Raise the redo version | Rejected. Storage nodes of 0.1.0 refuse such a writer, so a compute that crashed after the package was installed would be down until step 1 had finished. |
| Raise a catalog entry's version when it uses a new field | Rejected. It keeps the way back open for longer, but every present and future field must remember to do so. |
| Raise the root page's version at opening | Chosen. It is one write, 0.1.0 checks it, and the log's order puts it before every other write of the engine. |

The guard alone turns a wrong answer into an outage, so the controller also has to avoid old hosts. A flag in each database's record would need a write to
etcd before a compute may start, and computes must restart without the controller. Instead each host's record has its agent's protocol version, and a
database never goes to a lower one. An old agent starts new computes between the installation and its restart, which the controller cannot see. So it also
prefers upgraded hosts for the databases of old ones.

Computes are replaced by a command, not by the controller on its own: the step cannot be undone, and an operator wants to choose its time and try a few
databases first. The agent compares `/proc/PID/exe` with the installed file, which needs no version number and also covers a rebuild.

## Results

`tests/upgrade`, from 0.1.0, one run each, on a shared 32-core machine with a load average of 65 to 150. The times are therefore upper bounds.

| Transactions/s | Sessions | Faults | Whole upgrade | Slowest commit of one more session | Errors, disconnects |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 500 | No | 7.9 s | 88 ms | 0 |
| 1,500 | 500 | Yes | 26 s | 100 ms | 0 |
| 10,000 | 5,000 | Yes | 31 s | 265 ms | 0 |
| 20,000 | 8,045 | No | 11 s | 316 ms | 0 |

The last run failed its check that all 20,000 sessions had opened. Without an upgrade, 0.1.0 opened only 13,182 on that machine too. The full on-sale has not been
tried.

The messages between the releases needed no fix. One expectation was wrong: a database of 0.1.0 without any object takes the Unicode locale, because the
locale is stored in the catalog's entries.
