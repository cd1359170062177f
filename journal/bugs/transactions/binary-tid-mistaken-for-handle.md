# A binary `tid` of (2147483648,0) got 55000

Found by the review of the `ctid` fix.

- **Symptom.** A job that splits a table into block ranges failed at that bound.
- **Cause.** Every address in a quarter of the blocks counted as a [handle](../../ctid.md).
- **Fix.** A handle also needs an offset that PostgreSQL neither gives to a row nor uses as a bound.
- **Cost.** A handle has 0.2 bits fewer.
- **Test.** `test_binary_ctid_names_one_version`.
