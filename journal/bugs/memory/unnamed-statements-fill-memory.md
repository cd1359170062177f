# Idle sessions filled the memory with their unnamed statements

- **Symptom.** At one unit, 644 idle sessions that had each run a different statement of 30 KB left the buffer pool 72 KiB. Every statement that needed over 64 KiB then waited for 10 s and got 53200.
- **Cause.** The protocol keeps the unnamed statement until the next one, and most drivers never close it. No reclaimer could take it.
- **Fix.** Once statements take a quarter of the cap at `max_units`, a session that becomes idle drops a long unnamed statement that it had bound without waiting for the reply to Parse.
  Session resumption already relies on such clients parsing again for each use.
- **Rejected.** 53200 for further long statements would fail work for the sake of statements that nobody uses, and would also hit those that only wait for a lock. Spilling them keeps every case
  working, but needs a file allocator and a reload in each reader of the statement; it was not built.
- **Limit.** A client that waits for the reply to Parse may bind its statement repeatedly, so those of up to 64 KiB still stay.
- **Test.** `ProtocolSessionTest.IdleSessionsDoNotFillMemoryWithUsedUnnamedStatements`.
