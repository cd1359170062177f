# A session lost its unnamed statement when others filled the memory

Found by the review of the documents, and reproduced by the independent test of resizing.

- **Symptom.** After a lower maximum, binding the unnamed statement again gave 26000.
- **Cause.** [An earlier fix](unnamed-statements-fill-memory.md) dropped it once statements took a quarter of the cap.
- **Fix.** It moves to a temporary file, and the next Bind prepares it again. A background fiber writes it, because the end of a request must not wait for memory. A move carries it along, without analyzing it: doing that had paused a database with 3,000 of them for 26 s. Since nothing is lost, this also covers clients that wait for the reply to Parse, such as asyncpg: 640 of their statements of 30 KB had filled one unit. At first the stored form lacked which parameter types were inferred, so after a migration it stored a rounded value instead of giving 40001, as the test of these fixes showed. Keeping the old maximum for it was rejected: the statement can be parsed after the resize.
- **Cost.** One write for each such statement that is still idle when the fiber reaches it. The file is compacted when it is half garbage.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`, and `ProtocolSessionTest.IdleSessionsDoNotFillMemoryWithUsedUnnamedStatements`, which had asserted the 26000.
