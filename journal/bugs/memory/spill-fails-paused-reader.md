# A paused reader failed with 53400, and an unread FETCH kept its memory

Found by the independent test of the spill of stalled readers, which introduced the first bug.

**Symptoms.** A client that paused while memory was short got 53400 if the rest of its result exceeded the database's share of the disk. An unread `FETCH`, or portal with a row
limit, was not spilled at all, so large statements waited for its client.

**Cause.** The spill was all or nothing: it ran the statement to its end, and any error of the file was the statement's.

**Fix.** A spill can stop at any row, and the execution continues behind the stored rows. It stops at half of the disk share, less what other files use, or at a disk error. A cursor
spills the rows that were requested. It reads further for up to 2 s if that has no visible effect, and an error there is kept until the client asks for that row.

An independent test showed that the 2 s were checked only between rows, so a `FETCH` could time out in a long search for a row that it had not asked for. An execution cannot stop
inside a row, so it now reads ahead only if no row needs a search: from a finished sort, an unfiltered scan or a set-returning function.

**Cost.** Other cursors keep their operators' memory, as they do between two `FETCH` statements. A result that does not fit keeps its memory, so large statements wait for its client, as in the last release. Speed was not measured.

**Tests.** `tests/integration/memory/test_paused_readers.py`.
