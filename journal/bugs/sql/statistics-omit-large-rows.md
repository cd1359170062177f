# Samples and sizes left out large rows

- **Symptom.** The automatic sample replaced correct statistics with those of the rows below 4,000 bytes, and a join read 977,000 pages instead of 5,500. `pg_table_size` gave 168 KiB for 31 MiB.
- **Cause.** Both read only the tree's leaves.
- **Fix.** `SampledRow` reads the values of up to 1 KiB from their offset in the overflow pages, and only for the rows that enter the sample. A larger value counts as distinct, with its size. The sample has no snapshot,
  so it reads the entry again afterwards, and discards a row that has changed. The size functions add up the overflow references in the leaves: all of them up to 2,048 leaves, and otherwise those of 512. `pg_database_size` is the allocator's count.
- **Rejected.** Reading whole rows makes planning as slow as the values are large. Using only the first 512 bytes biases every column that follows a large one.
- **Test.** `test_large_row_statistics.py`.
