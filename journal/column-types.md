# Domains, composite types and the types of extensions

## Problem

Of 30 real schemas, 14 declared a column of a type that Tusker lacked, and an import cannot skip a table.
Storage, keys, comparison and overload resolution get a type's representation from its OID alone. That had worked because the only
user-defined types were enums, and it keeps the catalog out of every inner loop. Domains and composite types have no fixed representation.

## Options

These were compared on paper, and only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Representation of a user's type | A process-wide registry by OID: a lookup in each record and array, and stored values outlive dropped types. | OID ranges. A relation's row type is its OID plus 2^30, and the types of extensions have fixed OIDs. |
| Domains | The base type in the OID's bits: it cannot name an enum, a composite type or another domain. | The base type, with the annotation `Type::domain`. The planner and executor do not know domains. |
| Their descriptors | New kinds of catalog entry, each with its own renames, dependencies and drops. | A `Table` without rows. Stored definitions and `WriteProgram` work unchanged. |
| Domain checks | Inlining them into plans and write programs, which would all need invalidation. | One call, `CheckDomain`, which reads the latest definition. It costs about 200 ns. |
| Stored composite values | Positional fields without names: smaller, but every reader of a record needs the catalog. | The existing record layout. Changing attributes therefore rewrites the tables that store the type. |
| Bit strings | One character for each bit: 8 times the size, in a disk format. PostgreSQL's layout: it does not sort by bytes. | 7 bits and a marker in each byte, which sorts by bytes. |
| `hstore`, `ltree` | Layouts of their own. | A `jsonb` object, whose key order is the same; and text, since the dot sorts before every label character. |
| `xml` | libxml2, a shared library in every compute. | Expat, linked statically, with an allocator that enforces the reservation. |

An `lquery` is matched with one pass over the labels for each of its levels, so no pattern takes exponential time.

## Timing

CPU time of the serving process in ns for each row, the least and most of three alternating runs. Each statement scans 200,000 rows, which alone
costs both about 250 ns. Tusker had 8 units, and PostgreSQL 15 had no parallel workers and no JIT. The machine had a load of 130 on 32 cores,
so only differences of about twice mean anything.

| Operation | Tusker | PostgreSQL |
| --- | --- | --- |
| Cast to a domain with `NOT NULL` and a check | 433 to 471 | 169 to 218 |
| Composite input | 742 to 864 | 501 to 803 |
| Composite output | 587 to 655 | 723 to 753 |
| Selecting a field | 346 to 408 | 316 to 325 |
| Sorting composite values | 484 to 920 | 749 to 762 |
| `jsonb_populate_record` | 569 to 964 | 745 to 750 |
| `citext` equality | 262 to 345 | 677 to 697 |
| `citext` sort | 951 to 2,301 | 24,801 to 29,696 |
| `citext` `LIKE` | 377 to 461 | 1,365 to 1,611 |
| `hstore` input | 1,151 to 1,375 | 820 to 1,075 |
| `hstore` `->` | 306 to 375 | 389 to 393 |
| `hstore` concatenation | 775 to 964 | 394 to 483 |
| `ltree` input | 402 to 452 | 1,119 to 1,350 |
| `ltree` `<@` | 282 to 335 | 351 to 398 |
| `ltree` `~` | 535 to 617 | 514 to 558 |
| `integer` to `bit(32)` and back | 451 to 495 | 293 to 378 |
| `bit` `&` | 249 to 263 | 422 to 473 |
| `cidr` input | 489 to 565 | 490 to 533 |
| `xml` input | 3,406 to 3,825 | 2,604 to 4,760 |

`~` first parsed a level's alternatives again for each label, and took 952 to 1,036 ns. Merging two `hstore` values instead of sorting their pairs
changed the worst run from 1,221 to 964 ns, which is within the noise; the heap buffers of `JsonbBuilder` remain.
A domain check looks up the catalog and the write program for each value. Caching them for a statement is the next step.

## What went wrong

- The annotation means "already checked", so each place that makes a new value from an annotated one must drop it: `NULLIF`, `ARRAY`, and
  assignment to an element. A set-returning routine was annotated without being checked.
- PL/pgSQL assigned `NEW` field by field, and so checked every domain on entry to a trigger. That failed for a generated column, which is NULL there.
  The trigger's caller now checks the values that changed.
- A whole row still has type `record`, because prepared statements of the previous release describe it so. It gets its table's type only as the argument
  of a polymorphic function. A recursive query that mixed the two forms broke until it accepted both.
