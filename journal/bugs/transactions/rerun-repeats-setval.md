# A rerun repeated `setval`, and values were issued twice

Found by the independent test of clients.

- **Symptom.** A function called `setval('s', 1000)` and then waited for a row. Another session drew 1001 to 1003. The function ran again, and the next
  session also got 1001 to 1003.
- **Cause.** Only the transaction's own reads of the sequence forbade a rerun.
- **Fix.** A statement logs its `setval` calls. A rerun that sets the same position leaves the sequence alone, except that it takes back the values
  that it has drawn itself, by a compare-and-set that fails if another session has drawn any. One that sets another position uses the same compare-and-set,
  and gets 40001 if that fails. More than 256 calls forbid the rerun.
- **Rejected.** Forbidding every rerun after `setval` gives 40001 to functions that nobody else interferes with.
- **Cost.** That 40001. Speed was not measured.
- **Test.** The last three cases of `tests/isolation/scripts/reruns.txt`.
