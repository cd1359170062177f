# ctid without a heap

Migrations delete duplicates by `ctid`, and jobs delete in batches by it. PostgreSQL's value is a 48-bit address. A row here is identified by a key of up to 4,056 bytes, and moves between pages.

| Option | Result |
| --- | --- |
| The page and slot | A split changes it during a statement. |
| A 48-bit hash of the key | By the birthday bound, a table of 20 million rows has a collision with probability 0.5. A `DELETE` would then remove a wrong row. |
| A stored number for each row | A format change, and bytes in every row of every database. |
| The key itself, printed as a number of any size | Chosen. |

The value is unique, and survives a round trip as text. Its costs are that the block number can exceed 32 bits, where the binary format fails with 0A000, and that an `UPDATE` keeps it, so it cannot serve as a version number.
With a primary key, `ctid` is a function of the key's columns, so the planner needed no change for outer joins or `RETURNING`. A condition on it is a filter, not a lookup.

## A version instead of a row

That an `UPDATE` kept the value turned optimistic checks and batch deletes into lost updates. A version's header has its writer (48 bits), and a link (48 bits) that differs among one writer's versions.

| Option | Result |
| --- | --- |
| Refuse a `ctid` from another snapshot | The value would have to name its snapshot, and the recheck within one statement would stay wrong. |
| A counter in each row | A format change. |
| An integer key as the block, and a 16-bit hash of the header as the offset | Keeps the binary format, but one stale value in 65,536 still matches. |
| The full value as text, and that short one in binary | Hash joins and `IN` compare bytes, so the two forms would silently differ there. |
| The header and the key in full | Chosen. It is exact, but has over 48 bits. |

The long number used to be the block, so `ctid BETWEEN '(0,0)' AND '(4294967295,0)'` missed rows. It is now the offset in block 0, and sorts just after `(0,1)`. Stored values of the earlier form keep their text and order.

The first layout had the version before the key, to sort updated rows last as PostgreSQL does. A writer's id and link are not in the order of time, so removing duplicates by `ctid` kept the older row. The test of the fixes found it, and the key now comes first.

Refusing the binary format broke asyncpg programs on tables with integer keys. A binary value is now a handle: 46 bits of a salted hash, which a bounded table of the process turns back into the full value on input. So every
comparison sees full values. An expired handle fails, unless it equals one of the at most 50,000 kept ones, which has a probability below 10^-9. The table belongs to the process and not the session, because a pool
reads and writes on different connections. It does not move with the sessions, and queries with a `tid` stay on the writer.

## Why a handle expires

0.2.0's binary value did not, because it named a row and not a version. We looked for 48 bits that name a version without a table, and found none.

| Option | Result |
| --- | --- |
| Find an expired handle's row by hashing every row | A stale handle matches a wrong one of 20 million rows with probability 3 * 10^-7, so a job of a million deletes probably removes a wrong row. |
| The version's undo link | The rows of a bulk insert have none, and purge reuses the addresses. |
| Store every handle | A `SELECT ctid` of a binary driver would write as much as it reads, and nothing tells when a handle may go. |
