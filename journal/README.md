# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the reason for the choice.
Its figures date from that decision. [Architecture](../docs/architecture.md) and the other pages under `docs/` describe the current system.

## Storage

- [The storage node: one journal, redo in memory, copy-on-write pages](storage-node.md)
- [Sorted redo deltas, and threads in a storage node](storage-deltas.md)
- [Changes that are built but not in the product](unmerged-changes.md)
- [Serializable transactions](serializable.md)
- [Run files: a page store for random writes](storage-run-files.md)
- [Compaction that reads drive](storage-read-driven-compaction.md)
- [Compressing the log once, on the writer](storage-compression.md)
- [Limits of the log's rate that follow the disk](storage-rate-control.md)
- [Slices that subscribe to the committed log](storage-slices.md)
- [Encryption at rest](encryption.md)
- [One owner of pages, and one disk budget](storage-shards.md)
- [Branches from pinned roots](branches.md)
- [Migrating page files to run files](storage-migration.md)
- [Catching up under load](storage-catch-up.md)
- [Sharing a storage node among volumes](storage-isolation.md)
- [Stalls of a storage node's loop](storage-stalls.md)
- [Bugs in the storage tier](storage-bugs.md)
- [When the writer releases a batch](commit-batching.md)
- [The round trip of a commit](commit-latency.md)
- [Page reads across a network](page-reads.md)
- [Reads of many pages](bulk-reads.md)
- [Reading and changing pages without pins](page-access.md)

## Transactions

- [Migrating an earlier catalog once](catalog-migration.md)
- [Versions, undo and recovery](versions-and-undo.md)
- [What a transaction learns outside its queries](caught-errors.md)
- [Lock stamps](lock-stamps.md)
- [Hot rows](hot-rows.md)
- [Replying to an UPDATE before the previous commit is durable](early-reply.md)
- [Counters](counters.md)
- [One undo log for a session's effects](undo-log.md)
- [Backpressure from purge](purge-backpressure.md)
- [Queue tables under an old snapshot](queue-tables.md)

## SQL

- [Reading libpg_query's raw tree](parser-adapter.md)
- [SQL values, keys and function tables](sql-values.md)
- [Domains, composite types and the types of extensions](column-types.md)
- [The catalog in memory](catalog.md)
- [Schema changes beside other sessions](concurrent-ddl.md)
- [The path of a statement through a session](statement-path.md)
- [Sharing plans between statements that differ in literals](literal-parameterization.md)
- [Cached plans under changing data and parameters](plan-adaptation.md)
- [Query execution](query-execution.md)
- [COPY and index builds](bulk-load.md)
- [Pacing bulk writers, and slow commits](bulk-pacing.md)
- [Foreign keys](foreign-keys.md)
- [Statements inside functions](routines.md)
- [Roles](roles.md)
- [Where a policy is evaluated](row-security.md)
- [Exclusion constraints on a B-tree](exclusion-constraints.md)
- [SQL functions in policies, and an independent test of policies](policy-functions.md)
- [ctid without a heap](ctid.md)
- [Temporary tables](temporary-tables.md)
- [LISTEN and NOTIFY](notifications.md)
- [Regular expressions and templates](regular-expressions.md)
- [Extensions and other index methods](extensions.md)

## Connections and scheduling

- [The connection's state machine and its lanes](connection-state.md)
- [One path for failed requests](failed-requests.md)
- [Scheduling statements on workers](scheduler.md)
- [The collapse above the highest rate](overload-collapse.md)
- [What goes first when there is too much work](overload.md)
- [One order for queues whose clients give up](overload-policy.md)
- [The cost of a TLS login](logins.md)
- [A lease on each gateway's link](gateway-lease.md)
- [Wake-ups between client, gateway and worker](wake-ups.md)
- [Round trips and packets across a network](round-trips.md)
- [Threads that lose their CPU](lost-cpus.md)

## Memory and resizing

- [Choosing the size without oscillating](autoscaler.md)
- [Estimating the working set](working-set.md)
- [Slow reuse and waves](slow-reuse-and-waves.md)
- [Growing from cold](growth.md)
- [Shrinking under writes](shrink.md)
- [The state of a delayed shrink](delayed-shrink.md)
- [Keeping the resize history across restarts](resize-history.md)
- [Keeping real memory under the cap](memory-cap.md)
- [Admission when memory is short](memory-admission.md)
- [Memory for large values](large-values.md)

## Control plane and releases

- [The control plane and the gateway's link](control-plane.md)
- [Placing and moving copies](placement.md)
- [Partial failures](partial-failures.md)
- [A warm standby](warm-standby.md)
- [Resuming sessions after a crash](session-resumption.md)
- [Recording session changes with the commit](session-marks.md)
- [Moving sessions as their gateways' copies](moves-from-copies.md)
- [Reads on replicas](replica-reads.md)
- [The fleet](fleet.md)
- [The CPU of an idle cluster](idle-cpu.md)
- [Wait events and activity metrics](wait-events.md)
- [Scoped tokens and the audit log](scoped-tokens.md)
- [Rolling upgrade](rolling-upgrade.md)
- [Packaging, and the first trial as a user](packaging.md)

## Backups

- [Clones, the archive and restores](archive.md)
- [The archive in S3, and outages without a gap](s3-archive.md)
- [Restoring in place](restore-in-place.md)
- [Restoring the fleet's state](fleet-restore.md)

## Measurements

- [Baseline](baseline.md)
- [The tail of the on-sale](onsale-tail.md)
- [The load generator's share of the tail](load-generator.md)
- [Measurements against earlier releases](release-measurements.md)
- [What the fixes of 0.2.1 cost](cost-of-0.2.1.md)
- [Where an on-sale's time goes](onsale-time-breakdown.md)
- [Where a presale's time goes](presale-time-breakdown.md)
- [Measuring the on-sale beside bulk work, logins, takeovers and overload](disturbance-benchmarks.md)
- [The on-sale with random keys, and its roofline](random-key-benchmark.md)
- [Overload with random keys](random-key-overload.md)
- [Timing many features beside PostgreSQL](feature-timings.md)
- [Runs on separate machines](separate-machines.md)
- [Storage format 3 on separate machines](separate-machines-format-3.md)
- [Ten on-sales at once, and the peer on separate machines](scale-out.md)
- [The control plane's cost by fleet size](fleet-size.md)

## Testing

- [The simulator](simulator.md)
- [The simulator under ThreadSanitizer](simulator-under-tsan.md)
- [The history checker](history-checker.md)
- [An independent fault check of 0.2.0](fault-check-0.2.0.md)
- [Differential testing against PostgreSQL](differential-testing.md)
- [Fuzzing: the leak check, coverage, and long runs](fuzzing.md)
- [The duration of CI](ci-duration.md)
- [A review of the design](design-review.md)

## Bugs

Each file `bugs/AREA/NAME.md` gives the symptom of one bug, its cause, its fix and its test.

| Area | Subjects |
| --- | --- |
| [access](bugs/access/) | Logins, passwords, roles and privileges |
| [backups](bugs/backups/) | The archive, clones and restores |
| [control-plane](bugs/control-plane/) | Controllers, agents, failover, placement, quotas and billing |
| [memory](bugs/memory/) | The memory and CPU caps, admission, spilling, resizing and prewarming |
| [moves](bugs/moves/) | Moves, drains and the handover of sessions |
| [protocol](bugs/protocol/) | Pipelines, cancellation, prepared statements, portals and session state |
| [routines](bugs/routines/) | Functions, procedures and triggers |
| [sql](bugs/sql/) | Queries, values, COPY and schema changes |
| [storage](bugs/storage/) | Storage nodes, their disks, repair and membership |
| [testing](bugs/testing/) | Tests, the simulator, benchmarks and documents |
| [tools](bugs/tools/) | The command line, imports and dumps |
| [transactions](bugs/transactions/) | Snapshots, locks, reruns and old row versions |
| [upgrades](bugs/upgrades/) | Definitions and indexes that earlier releases stored |
