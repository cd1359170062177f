# Inverted indexes

**Problem.** GIN indexes were recorded but not built, so every search scanned its table.

| Option | Result |
| --- | --- |
| Compressed posting lists, as in PostgreSQL | Not built. They are smaller, but an entry has one uncommitted writer, so all rows with a common trigram would wait for each other. |
| **One versioned entry for each term and row** | Chosen. Snapshots, undo, purge, read sets and concurrent builds work unchanged. It takes more space, and more time to build. |

A search is a tree of "at least k of n" nodes, which covers AND, OR and similarity. A node merges its n - k + 1 rarest terms and probes the others.
Every candidate is fetched and rechecked. Terms can therefore be hashes or prefixes, and a query can leave out terms to bound its memory.
