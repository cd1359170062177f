# Extensions and other index methods

## The problem

Schemas from current ORMs and from ticketing applications stopped at their first `CREATE EXTENSION`, GIN index or BRIN index.

## Extensions

The simplest design makes the functions built-in and `CREATE EXTENSION` a record. It was rejected without being built: a
built-in `digest` or `similarity` hides a user's function of that name, dumps call `public.uuid_generate_v4()` by its
schema, and `'5' % '2'` would silently become a similarity test.

So an extension's functions are routines whose language is native, and the binder replaces a call with the built-in
implementation. Schemas, dependencies, `pg_proc` and dumps then need no code of their own. The extension is a field of its
schema's descriptor. Operators have no descriptors, so `DROP EXTENSION pg_trgm` finds their uses by binding definitions again.

TypeORM showed a difference that no SQL test would: it compares a default with the text `uuid_generate_v4()`, and wanted to
migrate forever while we printed the schema too. The client tests therefore compare each client's whole output with its
output on PostgreSQL.

## Index methods

Building every such index as a B-tree would refuse rows, because GIN and hash indexes accept values of any size. Leaving all
unbuilt would turn lookups by a hash index into scans. So hash and BRIN are built when their keys always fit. An unbuilt
index keeps an empty tree, so that dropping, truncating and rewriting need no special case.

## OIDs of virtual tables

They were numbered in order of registration, and stored views refer to them. Adding a system table would have broken every
existing view of `pg_stat_activity`. The released OIDs are now listed, and new ones derive from the name.

## pg_stat_statements

Counters on the plan cache's entries would need no hashing, but would miss utility statements and vanish on eviction. So each
finished statement hashes its tokens and updates one of 16 locked tables. A pipelined point read took 1.41 to 2.10 us of the
compute's CPU without that (median 1.76) and 1.82 to 2.30 us with it (median 2.11), in five alternating runs of 800,000 on a
busy machine. Because of that cost and up to 1 MiB for each compute, counting is off until `CREATE EXTENSION`.
