# The archive in S3, and outages without a gap

The archive could only be a directory that all machines mount, and an outage of two minutes left a gap.

## The client

| Option | Verdict |
| --- | --- |
| The AWS SDK for C++ | Debian 12 does not package it. |
| libcurl with its own signing | Debian 12's 7.88 signs unsorted queries wrongly, and each request would block a thread. |
| `service::HttpClient`, a signer of 60 lines, and Expat | Chosen. |

A client's connections belong to one loop, but a storage node calls from any background thread. So the client has a thread of its own, which also keeps hashing
and TLS off the threads that checkpoint. That bounds a node's archiving, and each restore, to what one core can hash and encrypt.

Each node reads its own credentials. Having the controller distribute them would need one file instead of many, but temporary ones would then expire while no controller leads.

Three replies look like success or absence and are neither, so each is handled apart: a completion that fails after the status 200, a 404 for a missing bucket
(which must not read as an empty archive), and `NoSuchUpload` after a completion whose reply was lost.

A controller does not exit when the bucket refuses it. A revoked key would otherwise stop all failovers at the next restart.

## Holding the log

[The first design](archive.md#what-the-archive-may-cost) did not pin the retained log, for fear of full disks.

| Option | Verdict |
| --- | --- |
| Raise the default retention to an hour | Every node would always keep an hour of log, and a longer outage still leaves a gap. |
| Only the archiving node holds the log | A sixth of the space, but losing that node during the outage leaves a gap. |
| Every copy holds it while its disk has room | Chosen. |

The archiver reports its position only while it is behind, and the controller relays that to the volume's other nodes, so an idle database adds nothing to the messages.
A new leader has no reports yet, and its first assignment leaves the holds alone. A node that restarts keeps all log until it hears from a
controller, for at most `--retained-log-seconds`. Holds are not stored, because that would put a journal write behind each log object.

## Restores

A restore first read one log object at a time. 133 MiB took 8.0 to 11.5 s from MinIO, and 3.6 to 5.5 s from a directory. With concurrent batches it took 3.4 to 4.4 s and
3.3 to 6.7 s. The machine was overloaded, and the archives differed: each node downloaded 132 MB for each round before, and 187 MB after.

## The archive as a default

`tusker bench fleet --variant idle --scale full`, once each, on the same overloaded machine:

| Idle cores for 3,000 databases | `--no-archive` | Default |
| --- | --- | --- |
| Controller | 0.023 | 0.037 |
| Storage nodes | 0.037 | 0.043 |
| Whole cluster | 0.221 | 0.257 |

The archive took 124 MB. The first query's median was 1.8 and 1.9 ms. Its p99 was 16 and 41 ms, which one run under a varying load cannot attribute.

At first only a node that restarted with more log than its limit kept it. One that was still below the limit, because it lagged or had the log in its journal, then
removed unarchived log before the holds arrived. That hold also ignored the free space. Tests without a controller switch it off, so that they still remove log.

The outage test once found a gap on a shared machine with 27 GB free, while holds ended below 32 GiB. Faking 20 GiB gave the same two ranges. Now they end
below 8 GiB, still before a directory archive refuses writes (4 GiB) and before databases do (2 GiB). To be independent of the machine, the test
always fakes 20 GiB. A second suspect did not reproduce in six runs with varied delays, but exists by design: after an idle period a hold takes up to 3 s to reach the other
copies, and only the retained log covers that time. The test's 1 MiB does not, so it waits for the previous hold to end before it waits for that of the outage.
