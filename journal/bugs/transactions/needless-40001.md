# 40001 where none is promised

**Found by** the independent tests of transactions and of clients.

| Trigger | Cause | Fix |
| --- | --- | --- |
| More than about 300 lookups | A full read set counted as changed. | Neighboring records of the largest tree are merged into ranges. The set doubled to 16 KiB, so that the first 8 KiB stay exact. |
| A cursor that was closed before its end | Its range could not be recorded while another statement was current. | It is recorded as an earlier read. |
| A rolled-back insert of 130 rows | Its range undo record voided the read set. | The range is recorded. |
| A cascade to a child whose key had changed | The child was missing from the snapshot, and nothing advanced it. | It advances. |
| A trigger's conflict inside a scan, after a procedure's `COMMIT` | Only the innermost or the client's statement could be rerun. | So can the procedure's own statement. |
| `pg_advisory_unlock` in a function | Any release forbade a rerun. | Not that of a lock which the same statement took. |
| `READ COMMITTED` with an outer, anti or lateral join | Any change of a locked row needed a rerun. | Only a change of a column that such a join uses does. |
| A small locking query behind a large result in a pipeline | The shared output buffer was full. | It has 64 KiB of its own. |

**What remains.** A merged range also covers keys that were not read. A changed join column or primary key still needs a rerun, which
a cursor cannot make. [Evicted row stamps](evicted-lock-stamps.md) were another cause.

**Cost.** Up to 16 KiB for a transaction's read set, and 128 KiB of output for a pipeline with locking queries. Not measured.

**Tests.** `tests/isolation/scripts/reruns.txt`, `CoarsenedReadsFailTheAdvanceOnlyIfTheyCoverAChange`, `test_earlier_output_does_not_forbid_a_rerun`.
