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
