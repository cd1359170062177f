# A row from before `integer` became `bigint` could not be used whole

Found by the review of the manual against its promises.

- **Symptom.** A procedure read a row, committed, and inserted `item.*` after a concurrent migration had widened a column. It got 0A000.
- **Cause.** Any other type counted as another column, because a `USING` expression may have given the values another meaning.
- **Fix.** A descriptor counts the changes that have computed new values. While that count is unchanged, the row takes the new types.
- **Failed.** Judging by the two types alone accepted `USING price * 100`. The tree's id cannot tell either, since a widened key rewrites the table too.
- **What remains.** After a dropped or renamed column, or new values, it is still 0A000: the call cannot tell what its row would be now.
- **Cost.** None.
- **Test.** `test_earlier_row_takes_wider_types`.
