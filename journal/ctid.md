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
