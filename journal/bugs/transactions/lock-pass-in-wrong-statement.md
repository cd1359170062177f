# A small update took the lock pass of a large one

First recorded with [the effects that forbid a rerun](effects-that-forbid-a-rerun.md).

- **Symptom.** A function that read a table, updated four of its rows and then all 400,000 ran 81, 26 and 27 times beside eight writers.
- **Cause.** When the whole function ran again, its first statement on the table took the [lock pass](needless-serialization-failures.md) that the second had requested.
- **Fix.** A statement begins the pass only after 1,024 writes, whose locks [a rerun keeps](ordered-writers-deadlock.md). If an enclosing statement was run again, the request
  stays in force, and each large nested statement on the table makes one pass. The function ran 4 times in each of three calls.
- **Rejected.** Naming the statement by its index among the attempt's modifications. The rerun may take another path.
- **Cost.** A pass repeats 1,024 more writes, and the function's other large writes of that table make one too. The calls took 2.3, 1.8 and 1.7 s, against 27.1, 2.7 and 2.0 s.
- **Test.** `after_a_small_update` and `after_a_large_update` in `tests/integration/sql/test_long_reruns.py`.
