# Clients that stopped reading blocked other sessions

Found by the independent test of resizing.

**Symptom.** At 2 units, 30 clients that did not read a result of 2 MB rows, or 50 that did not read a sort, made other statements wait for ever.

**Cause.** A paused statement kept its row buffers and its sort. Nothing could take them, and a waiter for such memory has no timeout.

**Fix.** While work waits and the size cannot grow, a statement that has been paused for 0.5 s and holds more than 128 KiB runs to its end into a temporary file,
and frees its operators. It stays paused, so a cancel request or `statement_timeout` still fails it. COPY TO does the same.

| Option | Verdict |
| --- | --- |
| Free the row buffers at each pause | An outer row of a join still points into them, and it does nothing for sorts. |
| Spool the encoded output in the connection | It covers every kind of result, but the statement would end, and a timeout could no longer free the transaction's locks. |
| Start a spill every 200 ms | Tried. Seven ran at once, each got half of its buffers, and they failed with 53200. They now take turns. |
| Copy each row into the store | Tried. It took twice the row's size, which the last reader had not always left. Long rows now go to the file in pieces of 30 KiB. |

The threshold later proved too high: 125 readers of 90 KB rows took the half of the capacity that may be retained at 1 unit, and the next statement waited for ever. It is now 32 KiB,
and the largest reader spills first.

**Cost.** The result takes space on the host's disk (see spill-fails-paused-reader.md). Speed was not measured.

**Tests.** `test_stalled_readers_free_their_memory`, `test_hundreds_of_small_stalled_readers_free_their_memory`, `test_memory_mix.py`.
