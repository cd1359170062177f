# A review of the design

A model that had written none of the code checked the layers, the formats, repeated logic, dead code and the tests. It used a
detector of repeated lines, scripts over names and includes, and reading. It did not read every file. [fuzzing.md](fuzzing.md) has its
audit of the fuzzers.

The detector's 129 pairs were nearly all lists of constants, fields or test cases. Listing functions of the same name in different
files found the real repeats, and one of them was a bug.

## Fixed

| Finding | Change |
| --- | --- |
| A wrong answer. The planner's copy of `IsSameValue` took 0 for -0, so an index on `atan2('0', x)` answered queries on `atan2('-0', x)`. | One `AreValuesIdentical`, and a test. |
| `sql::EqualsIgnoringCase` had two different definitions. | The parser uses that of `sql/types`. |
| Identifiers were quoted in two places, one with its own list of 151 keywords. | One function, on libpg_query's table. The lists were equal. |
| Case folding, boolean parsing, hexadecimal digits, thread shards and several constants stood twice. | One copy of each. |
| The planner included `sql/table` without linking it. | It links it. |
| Saving the hot page list replaced a list of a later format, and leaked its pages. | It is left untouched, with a test. |
| A controller that could not read a record in etcd kept the leader key, and might log nothing. | It logs an error and lets its lease expire. |
| A pooled channel with unacknowledged data could outlast a partition by minutes, since keepalive does not run then. | `TCP_USER_TIMEOUT`. |
| Eight directories had no README. | Each has one. |

No include points to a later directory. Of the 17 tests without an assertion of their own, those that were read check through a shared function.

## Formats

| Format | Version | Checksum | An unknown version |
| --- | --- | --- | --- |
| Storage directory, engine root, catalog | Yes | Yes | Refused. |
| Records in etcd | Yes | Yes | Refused. |
| The agent's and the gateway's files | Yes | Yes | A warning. The file is then replaced from the controller, of whose state it is a copy. |
| Hot page list | Yes | That of its pages | Ignored. |
| Spill files | No: they end with their process | Yes | |
| Links, and the session images on them | In the handshake | Only TCP's and TLS's | Refused. |
| A local cluster's `cluster.json` | Yes | No | Refused. |

## The two remarks on the fault tests

**Creating volumes.** The tests retry for 300 s, and the controller four times. That is setup, and the controller reports its failure,
so it hides no wrong result.

**Repairs during the comparison of copies.** This could hide a node that damages its own pages. With bit flips turned off, 2 of 3,000
simulated seeds reported a damaged page, both directly after an injected failure of fsync that tore blocks. So it hid nothing there, but
no check would notice if that changed. `test_damaged_pages_are_repaired` could also pass without any repair, and now requires one.

That experiment failed one seed with "read before durable: the delete", and so did 10 of 12,000 seeds of the unchanged simulator. The check
was wrong in the seed that was traced. The row was absent in the durable state, a transaction that was not yet durable had inserted and deleted it,
and the check blamed that delete. A missing row now passes if a durable state explains it, or else if the delete is durable. Seeds 1 to 15,000
pass, and every mutation is still caught.

## Left

- `storage::PeerPool` repeats `rpc::ChannelPool`, and `FiberScope::RunInParallel` repeats `io::ForEachConcurrently`.
- `StoreLengthPrefixed` stands in `page/operation.cc` and in `transaction/undo_record.cc`.
- `storage/fiber_scope.h` also holds a semaphore, a rate limiter and a memory charge.
- `common/codec.h` is written by hand, although protobuf does that job. It is now a stored format.
- A channel checks that the versions overlap, but does not record which one it chose.
- Eight small functions have no caller: `IsOnFiber`, `GetFiberStackCount`, `IsSchemaChange`, `UnixNsToTimestamp`, `IsCopyingForward`,
  `GetOverflowCount`, `GetAffectedRowCount` and `GetDocument`.
