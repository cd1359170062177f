# Page reads across a network

## Problem

Across a real network a writer reached 19,000 misses a second, because at most 128 reads were in flight. Every page also passed
through the commit connections and the volume's thread, in front of acknowledgements. And a statement fetched its pages one round
trip after another.

## Limits

These are estimates. 150,000 pages a second are 1.2 GB/s. Receiving, decrypting, verifying and copying a page takes about 10 us, so
that rate needs 1.5 cores: more than the volume's thread has, even with no commit. With a 3 ms round trip it needs 450 reads in flight.

## Choices

| Option | Outcome |
| --- | --- |
| A message that carries many pages | Not built. Requests and replies that are ready together already share a write and a TLS record, so it would save only 40 bytes and a timer for each page, and a batch would wait for its slowest disk read. |
| Read connections for every database | Rejected: 3,000 idle databases would double each node's descriptors. They open at 4,000 reads a second. |
| A window that shrinks when latency rises | Not built. It cannot tell a node's queue from a noisy network. The window uses the least round trip of the commit connection. |
| Hedging every late read | Replaced by a budget of one in 20, because a saturated disk makes every read late. |

The first version let a reader thread time its reads out by itself. The test that pauses the writer's loop then failed, since that
thread kept counting. Now a reader whose nodes are all silent hands its reads to the volume's loop, which decides.

## Measurements

The new reader has no measurement by itself. `volume_benchmark`, with 17,000 commits and 50,000 reads a second on one disk, had a read
p99 of 2.1, 2.2 and 2.7 ms and a commit p99 of 3.0, 3.2 and 4.4 ms before it (b01949f). The first run afterwards was lost to a data race
in the benchmark. The next also had the first, unpaced version of the retained log (4c3fcd0), and was far worse: read p99 6.9, 231 and
174 ms, commit p99 19, 31 and 31 ms. The retained log's bursts are the likely cause, and were paced afterwards, but the two changes were
never separated. The rate across a network was not measured again.

## A statement's independent pages

Looking ahead on every statement would cost the cached path a second descent for each key. So an operation only registers a callback
(`buffer::MissScope`), which the pool calls before the fiber first waits for storage. The callback never parks, since the caller may hold
locks: it descends through cached pages and starts the first missing one.

It covers the rows of an index scan, key lists, the index entries of an insert, update or delete, and an insert's parents. It does not cover
the inner side of a nested loop, or the validation of a new foreign key. A query for 100 rows on 100 cold pages waited 107 to 109 times in
0.1.0. With a round trip of 1 ms to the nearest nodes it now takes 11 to 21 ms (39 with a cold catalog), in one run on a busy machine.

A page that has arrived before it is needed counts as a hit, so the hit rate now understates the reads of such statements.
